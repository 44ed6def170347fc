// Command catalog prints every version of the built-in policies, oldest first, and the table of their events as a TypeScript module.
package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/policy"
)

const moduleFormat = `import type { JsonValue } from "@bufbuild/protobuf";
export const catalog: { policies: JsonValue[]; newestDate: string; releaseDates: string[] } = %s;
type Token = { symbol: string; decimals: number };
type AmountField = { label: string; dataWord: number; assetSlot: number; fixedToken?: Token };
export const eventTable: {
  events: Record<string, { name: string; topicCount: number; dataLength: number; amounts?: AmountField[] } | undefined>;
  tokens: Record<string, Token | undefined>;
  explorerUrls: Record<string, string | undefined>;
} = %s;
`

func main() {
	var policies []json.RawMessage
	for _, chain := range []policy.Chain{policy.Mainnet, policy.OPMainnet, policy.Base, policy.Arbitrum} {
		for _, builtin := range chain.ListBuiltins() {
			for _, version := range chain.ListVersions(builtin.Name) {
				policies = append(policies, json.RawMessage(protojson.Format(version.ToReport())))
			}
		}
	}
	var releaseDates []string
	for _, release := range policy.ListReleases() {
		releaseDates = append(releaseDates, release.Date)
	}
	encoded, err := json.Marshal(map[string]any{"policies": policies, "newestDate": policy.NewestDate, "releaseDates": releaseDates})
	table, tableErr := json.Marshal(policy.BuildEventTable())
	if err := cmp.Or(err, tableErr); err != nil {
		log.Fatal(err)
	}
	fmt.Printf(moduleFormat, encoded, table)
}
