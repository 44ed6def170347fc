package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"strings"

	"github.com/wuyan-lending/bcr/internal/node/provision"
)

const (
	// A gateway has the port at gatewayPortOffset plus its id.
	gatewayPortOffset = 180
	// MaxGatewayCount is the limit of Config.GatewayCount.
	MaxGatewayCount = portsPerBlock - gatewayPortOffset - 1
)

// startGateways returns once each gateway is ready.
func (c *Cluster) startGateways(ctx context.Context) error {
	if count := c.config.GatewayCount; count < 0 || count > MaxGatewayCount {
		return fmt.Errorf("the gateway count is %d, expected 0 to %d", count, MaxGatewayCount)
	}
	for id := uint64(1); id <= uint64(c.config.GatewayCount); id++ {
		url, directory := c.formatURL(gatewayPortOffset+int(id)), c.Layout.GatewayDirectory(id)
		if err := provision.AddGateway(c.Layout, id, url); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		gateway := c.newProcess(filepath.Base(directory), []string{"gateway", "--data-dir", directory}, c.formatProcessorShare())
		c.Gateways, c.GatewayURLs = append(c.Gateways, gateway), append(c.GatewayURLs, url)
		if err := gateway.Start(); err != nil {
			return err
		}
	}
	for i, gateway := range c.Gateways {
		if err := pollUntilSuccess(ctx, gateway.CheckRunning, func(ctx context.Context) error { return c.probeGateway(ctx, c.GatewayURLs[i]) }); err != nil {
			return fmt.Errorf("wait for %s: %w", gateway.Name, err)
		}
	}
	return nil
}

// probeGateway also succeeds for a gateway that was revoked in an earlier run, which never becomes ready.
func (c *Cluster) probeGateway(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	cause, err := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusOK || strings.Contains(string(cause), "has revoked gateway") {
		return nil
	}
	return errors.Join(errors.New(string(cause)), err)
}
