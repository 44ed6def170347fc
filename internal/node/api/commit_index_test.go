package api_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestEveryRegistryResponseHasACommitIndex(t *testing.T) {
	methods := bcrv1.File_bcr_v1_registry_proto.Services().ByName("RegistryService").Methods()
	for i := range methods.Len() {
		// The results of Multiplex contain the responses of other methods.
		if method := methods.Get(i); method.Name() != "Multiplex" {
			assert.NotNil(t, method.Output().Fields().ByName("commit_index"), method.Name())
		}
	}
}
