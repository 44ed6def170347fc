# ListClaims built a whole page before it applied its limit

An independent tester, a model, found it: `list-claims-with-large-filters-exhausts-memory`. Pages of 1,000 claims with 1,024 terms each
took a replica past 5,500 MiB.

**Cause.** The handler cut the page to 16 MiB, and charged it, only after every filter had been decoded and converted.

**Fix.** The scan ends at 16 MiB, and charges each claim as it joins the page, for its Go values and its encoding.

**Test.** `TestPageOfLargeFiltersEndsAtItsSizeLimitOrItsBudget`.

**Cost.** A page is charged four times its encoded size instead of twice, so fewer large pages fit at once. Not measured.
