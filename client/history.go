package client

import (
	"context"

	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// GetFullHistory returns the last page of GetHistory, with the events of all pages.
func (c *Client) GetFullHistory(ctx context.Context, request *bcrv1.GetHistoryRequest) (*bcrv1.GetHistoryResponse, error) {
	var events []*bcrv1.HistoryEvent
	for request = proto.CloneOf(request); ; {
		page, err := c.GetHistory(ctx, request)
		if err != nil {
			return nil, err
		}
		events = append(events, page.GetEvents()...)
		if request.PageToken = page.GetNextPageToken(); len(request.GetPageToken()) == 0 {
			page.Events = events
			return page, nil
		}
	}
}
