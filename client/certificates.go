package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// maxCertifiedBatch keeps a response of the largest verdicts within a replica's limit.
const maxCertifiedBatch = 2048

// NewCertificateService returns a client of the CertificateService that fails over as c does.
func (c *Client) NewCertificateService() bcrv1connect.CertificateServiceClient {
	return bcrv1connect.NewCertificateServiceClient(c.replicas, placeholderURL, c.withFailover(c.config.AttemptTimeout))
}

// BookCertifier gets one certificate for a book of any size. Call CertifyBatch for each batch, concurrently if you like,
// and then MergeBatches.
type BookCertifier struct {
	// VerifyBatch, unless nil, gets each batch's certificate and leaves before CertifyBatch returns them. Calls may be concurrent.
	VerifyBatch func(*bcrv1.Certificate, []certificate.Verdict) error

	service bcrv1connect.CertificateServiceClient
	// subtrees has the leaf indexes of each batch, and batches its certificate.
	subtrees [][]int
	batches  []*bcrv1.Certificate
	leaves   []certificate.Verdict
}

// NewBookCertifier returns the BookCertifier of a book of walletCount wallets.
func (c *Client) NewBookCertifier(walletCount int) (*BookCertifier, error) {
	if walletCount < 1 {
		return nil, errors.New("a certified book needs at least one valid wallet")
	}
	subtrees := certificate.ListSubtrees(walletCount, maxCertifiedBatch)
	return &BookCertifier{
		service: c.NewCertificateService(), subtrees: subtrees, batches: make([]*bcrv1.Certificate, len(subtrees)), leaves: make([]certificate.Verdict, walletCount),
	}, nil
}

// ListBatchSizes returns the number of wallets in each batch.
func (b *BookCertifier) ListBatchSizes() (sizes []int) {
	for _, subtree := range b.subtrees {
		sizes = append(sizes, len(subtree))
	}
	return sizes
}

// CertifyBatch sends request as the batch at batchIndex.
func (b *BookCertifier) CertifyBatch(ctx context.Context, batchIndex int, request *bcrv1.CertifyBookRequest) (*bcrv1.CertifyBookResponse, error) {
	response, err := b.service.CertifyBook(ctx, &bcrv1.CertifyBookRequest{Wallets: request.GetWallets(), Policy: request.GetPolicy(), Dated: true})
	if err != nil {
		return nil, err
	}
	if len(response.GetVerdicts()) != len(b.subtrees[batchIndex]) {
		return nil, fmt.Errorf("batch %d has %d verdicts, expected %d", batchIndex, len(response.GetVerdicts()), len(b.subtrees[batchIndex]))
	}
	leaves, err := certificate.DateVerdicts(response.GetVerdicts(), response.GetReadTimestamp())
	if err == nil && b.VerifyBatch != nil {
		err = b.VerifyBatch(response.GetCertificate(), leaves)
	}
	if err != nil {
		return nil, err
	}
	for i, leafIndex := range b.subtrees[batchIndex] {
		b.leaves[leafIndex] = leaves[i]
	}
	b.batches[batchIndex] = response.GetCertificate()
	return response, nil
}

// MergeBatches returns the certificate of the whole book, and its verdicts in the order of the leaves. It fails with
// FailedPrecondition if an epoch or the signers have changed since the first batch.
func (b *BookCertifier) MergeBatches(ctx context.Context) (*bcrv1.Certificate, []certificate.Verdict, error) {
	if index := slices.Index(b.batches, nil); index >= 0 {
		return nil, nil, fmt.Errorf("batch %d has no certificate", index)
	}
	books := b.batches
	for len(books) > 1 {
		groups := slices.Collect(slices.Chunk(books, certificate.MaxMergedBooks))
		books = make([]*bcrv1.Certificate, len(groups))
		err := parallel.ForEach(ctx, len(groups), func(index int) error {
			for _, book := range groups[index] {
				book.Successions = nil // Their size grows with each membership change.
			}
			response, err := b.service.MergeBooks(ctx, &bcrv1.MergeBooksRequest{Books: groups[index]})
			books[index] = response.GetCertificate()
			return err
		})
		if err != nil {
			return nil, nil, fmt.Errorf("merge the certificates of the batches: %w", err)
		}
	}
	return books[0], b.leaves, nil
}
