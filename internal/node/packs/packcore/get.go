package packcore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
)

// getRequest asks for a replica's copies of a pack. Its encoding is that of encoding/binary, big-endian.
type getRequest struct {
	Name  common.Hash
	Range packstore.Range
	// ChecksFiles makes the replica look for changed segments first.
	ChecksFiles bool
}

// gapKind says why a replica may have a further copy.
type gapKind byte

const (
	noGap gapKind = iota
	indexingGap
	unreadableGap
)

// getResponse is encoded as gap ‖ sections: gapCause and each copy, each after its size u32.
type getResponse struct {
	gap      gapKind
	gapCause string
	copies   [][]byte
}

func (r getResponse) encode() []byte {
	encoded := []byte{byte(r.gap)}
	for _, section := range append([][]byte{[]byte(r.gapCause)}, r.copies...) {
		encoded = append(binary.BigEndian.AppendUint32(encoded, uint32(len(section))), section...)
	}
	return encoded
}

func decodeGetResponse(encoded []byte) (getResponse, error) {
	var sections [][]byte
	unread := encoded[min(1, len(encoded)):]
	for len(unread) >= 4 && int(binary.BigEndian.Uint32(unread)) <= len(unread)-4 {
		end := 4 + int(binary.BigEndian.Uint32(unread))
		sections, unread = append(sections, unread[4:end]), unread[end:]
	}
	if len(sections) == 0 || len(unread) > 0 {
		return getResponse{}, fmt.Errorf("the response of %d bytes is malformed", len(encoded))
	}
	return getResponse{gap: gapKind(encoded[0]), gapCause: string(sections[0]), copies: sections[1:]}, nil
}

// HandleGet answers a peer's Call. While an earlier answer hangs, it reports that at once, so that the peer asks another replica.
func (c *Core) HandleGet(encoded []byte, done func(response []byte, err error)) {
	var request getRequest
	if _, err := binary.Decode(encoded, binary.BigEndian, &request); err != nil {
		done(nil, apierror.New(apierror.InvalidArgument, "decode the request for a pack: %v", err))
		return
	}
	if err := c.jobs.readHangErr; err != nil {
		done(getResponse{gap: unreadableGap, gapCause: err.Error()}.encode(), nil)
		return
	}
	var response []byte
	c.jobs.trackJob(&job{isPeerRead: true}, func() error {
		response = readCopies(c.config.Store, request).encode()
		return nil
	}, func(error) { done(response, nil) })
}

func readCopies(store *packstore.Store, request getRequest) (response getResponse) {
	if request.ChecksFiles {
		_ = store.CheckSegments() // ReadCopies reports a failure.
	}
	copies, err := store.ReadCopies(request.Name, request.Range)
	switch {
	case err == nil:
		return getResponse{copies: copies}
	case errors.Is(err, packstore.ErrIndexing):
		return getResponse{gap: indexingGap, copies: copies}
	default:
		return getResponse{gap: unreadableGap, gapCause: err.Error() + "; if that error is permanent, move the file away", copies: copies}
	}
}
