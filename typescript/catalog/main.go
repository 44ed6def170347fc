// Command catalog prints every version of the built-in policies, oldest first, and the names of their events as a TypeScript module.
package main

import (
	"encoding/json"
	"fmt"
	"log"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/policy"
)

const moduleFormat = `import type { JsonValue } from "@bufbuild/protobuf";
export const catalog: { policies: JsonValue[]; newestDate: string; releaseDates: string[]; eventNames: Record<string, string> } = %s;
`

func main() {
	var policies []json.RawMessage
	eventNames := make(map[string]string)
	for _, chain := range []policy.Chain{policy.Mainnet, policy.OPMainnet, policy.Base, policy.Arbitrum} {
		for _, builtin := range chain.ListBuiltins() {
			for _, version := range chain.ListVersions(builtin.Name) {
				policies = append(policies, json.RawMessage(protojson.Format(version.ToReport())))
			}
			for _, group := range builtin.Filter.Groups() {
				eventNames[hexfield.FormatAddress(group.Contract)+" "+group.Topic0.Hex()] = policy.NameEvent(group.Contract, group.Topic0)
			}
		}
	}
	var releaseDates []string
	for _, release := range policy.ListReleases() {
		releaseDates = append(releaseDates, release.Date)
	}
	encoded, err := json.Marshal(map[string]any{"policies": policies, "newestDate": policy.NewestDate, "releaseDates": releaseDates, "eventNames": eventNames})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf(moduleFormat, encoded)
}
