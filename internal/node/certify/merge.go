package certify

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// MergeBooks implements CertificateService. A majority has read and signed every leaf already, and each leaf keeps its
// own timestamp, so the merged book states nothing new and the signers need not evaluate it again.
func (c *Certifier) MergeBooks(ctx context.Context, request *bcrv1.MergeBooksRequest) (*bcrv1.MergeBooksResponse, error) {
	merged, err := c.mergeBooks(ctx, request.GetBooks())
	if err != nil {
		return nil, err
	}
	if merged.Signatures, err = c.collectSignatures(ctx, merged, mergeMethod, request, merged.ComputeDigest(), 0); err != nil {
		return nil, err
	}
	return &bcrv1.MergeBooksResponse{Certificate: merged.ToProto()}, nil
}

func (c *Certifier) checkMerge(ctx context.Context, request *bcrv1.MergeBooksRequest) (common.Hash, error) {
	merged, err := c.mergeBooks(ctx, request.GetBooks())
	if err != nil {
		return common.Hash{}, err
	}
	return merged.ComputeDigest(), nil
}

func (c *Certifier) mergeBooks(ctx context.Context, books []*bcrv1.Certificate) (*statement, error) {
	if len(books) == 0 || len(books) > certificate.MaxMergedBooks {
		return nil, apierror.New(apierror.InvalidArgument, "there are %d books, expected 1 to %d", len(books), certificate.MaxMergedBooks)
	}
	merged, err := c.readStatement(ctx)
	if err != nil {
		return nil, err
	}
	roots := make([]common.Hash, len(books))
	for i, message := range books {
		roots[i], err = admission.RunOnWorker(ctx, func() (common.Hash, error) {
			book, err := certificate.FromProto(message)
			if err != nil {
				return common.Hash{}, err
			}
			if i == 0 {
				merged.Policy = book.Policy
			}
			return book.BookRoot, merged.checkBook(book)
		})
		if err != nil {
			return nil, fmt.Errorf("books[%d]: %w", i, err)
		}
	}
	merged.BookRoot = certificate.MergeRoots(roots)
	return merged, nil
}

// checkBook returns nil if book is signed, and differs from s only in its root.
func (s *statement) checkBook(book *certificate.Certificate) error {
	if !book.IsBook() || book.Policy != s.Policy {
		return apierror.New(apierror.InvalidArgument, "it has no book_root, or not the policy of books[0]")
	}
	expected := s.Certificate
	expected.BookRoot = book.BookRoot
	if book.ComputeDigest() != expected.ComputeDigest() {
		return apierror.New(apierror.FailedPrecondition, "it does not have this registry's current epochs and signer set: certify the book again")
	}
	if err := s.SignerSet.VerifySignatures(expected.ComputeDigest(), book.Signatures); err != nil {
		return apierror.New(apierror.InvalidSignature, "%v", err)
	}
	return nil
}
