// Command catalog prints the built-in policies and the names of their events as a TypeScript module.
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
export const catalog: { policies: JsonValue[]; eventNames: Record<string, string> } = %s;
`

func main() {
	var policies []json.RawMessage
	eventNames := make(map[string]string)
	for _, chain := range []policy.Chain{policy.Mainnet, policy.OPMainnet, policy.Base, policy.Arbitrum} {
		for _, builtin := range chain.ListBuiltins() {
			policies = append(policies, json.RawMessage(protojson.Format(builtin.ToReport())))
			for _, group := range builtin.Filter.Groups() {
				eventNames[hexfield.FormatAddress(group.Contract)+" "+group.Topic0.Hex()] = policy.NameEvent(group.Contract, group.Topic0)
			}
		}
	}
	encoded, err := json.Marshal(map[string]any{"policies": policies, "eventNames": eventNames})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf(moduleFormat, encoded)
}
