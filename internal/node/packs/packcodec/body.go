package packcodec

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/migration"
)

// DecompressBody returns the packed members in a body. It fails if they exceed bodycodec.MaxMembersSize.
func DecompressBody(body []byte) (members []byte, err error) {
	if len(body) > 0 && body[0] == bodycodec.BodyFormat {
		members, err = bodycodec.DecompressBody(body)
	} else {
		members, err = migration.DecompressZstdBody(body)
	}
	if err != nil {
		// err is not wrapped, because its reason would blame the request for a corrupt stored body.
		return nil, fmt.Errorf("decompress a body of %d bytes: %s", len(body), err.Error())
	}
	return members, nil
}

// VerifyBody returns an error unless body holds members with expectedRoot.
func VerifyBody(body []byte, expectedRoot common.Hash) error {
	members, err := DecompressBody(body)
	if err != nil {
		return err
	}
	root, err := claim.Members(members).ComputeRoot()
	if err == nil && root != expectedRoot {
		return fmt.Errorf("the members have root %s, expected %s", root, expectedRoot)
	}
	return err
}
