import assert from "node:assert/strict";
import { test } from "node:test";
import { getBuiltinPolicy, hashFilter, listBuiltinPolicies } from "@wuyan-lending/bcr";
import { getAddress } from "viem";

test("every built-in filter has the hash that Go computed", () => {
  for (const chainId of [1n, 10n, 8453n, 42161n]) {
    const policies = listBuiltinPolicies(chainId);
    assert.notEqual(policies.length, 0);
    for (const { filter, filterHash } of policies) assert.equal(hashFilter(filter), filterHash);
  }
});

test("the filter hash ignores order, repetition and letter case", () => {
  const { filter, filterHash } = getBuiltinPolicy("never-liquidated", 1n);
  const reversed = filter.clauses
    .map((clause) => ({ ...clause, contracts: clause.contracts.map((contract) => getAddress(contract)).reverse() }))
    .reverse();
  assert.equal(hashFilter({ clauses: [...reversed, ...filter.clauses] }), filterHash);
});

test("an unknown policy name is an error that lists the names", () => {
  assert.throws(() => getBuiltinPolicy("aave", 1n), /not a built-in policy of chain 1 .*aave-v3/);
});

test("a bare name has the version of the policy date, and NAME@DATE has its own", () => {
  const countTerms = (reference, policyDate) => getBuiltinPolicy(reference, 1n, policyDate).termCount;
  assert.deepEqual(
    ["2027-01-07", "2027-01-08", "2027-01-09", undefined].map((date) => countTerms("never-liquidated", date)),
    [53, 75, 78, 84],
  );
  assert.equal(countTerms("never-liquidated@2027-01-08", "2099-01-01"), 75);
  assert.throws(() => countTerms("never-liquidated", "2099-01-01"), /upgrade it/);
  assert.throws(() => countTerms("never-liquidated@2020-01-01"), /never-liquidated@2027-01-07/);
});
