package client

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/download"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

// Get downloads a file or tree. A directory goes into a localPath that ends in "/" under its own
// name, unless remotePath ends in "/" or "/." too; otherwise its contents go into localPath. A
// file goes to localPath, or into it if that is a directory or ends in "/".
//
// Each file gets its final name only once all of it is verified and synced. Repeating a
// Get skips the files that are identical and resumes the incomplete ones. A
// file that fails does not stop the others; if extents are missing, the error
// includes a [MissingExtentsError] that names every one.
func (c *Client) Get(ctx context.Context, remotePath, localPath string, options GetOptions) (GetResult, error) {
	if _, name := path.Split(remotePath); (name == "" || name == "." || name == "..") && strings.HasSuffix(localPath, "/") {
		localPath += "."
	}
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		return GetResult{}, err
	}
	if options.OnDryRun == nil {
		c.hints.PrepareDownload()
	}
	defer c.startSpeedReports(c.depots.network.Receive, options.OnSpeedReport)()
	result, err := c.downloads.Get(ctx, remotePath, localPath, options)
	c.hints.RecordDownload(result.TransferredBytes)
	return result, classifyError(err)
}

// Export writes the portable exNode of a file or tree. It contains read keys:
// whoever holds it can download the data with [GetExNode], for as long as the
// replicas that it lists exist. If the error is an [UnfinishedError], the output is
// valid, and holds what an upload has saved so far.
func (c *Client) Export(ctx context.Context, remotePath string, output io.Writer) (GetResult, error) {
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		return GetResult{}, err
	}
	ctx = transport.WithPurpose(ctx, transport.PurposeExport)
	result, err := c.downloads.Export(ctx, output, exnode.PortableHeader{Root: remotePath, Authority: c.dialer.Credentials.Authority.Raw})
	return result, classifyError(err)
}

// GetExNode is [Client.Get] for the contents of a portable exNode. It needs no
// manager and no credentials: of config it uses only Site, SourceAddress,
// MaxStreams, MaxRate and Timeout, which may all be zero.
func GetExNode(ctx context.Context, config Config, portable *exnode.Portable, localPath string, options GetOptions) (GetResult, error) {
	authority, err := x509.ParseCertificate(portable.Authority)
	if err != nil {
		return GetResult{}, fmt.Errorf(`invalid exNode file: "authority": %w`, err)
	}
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	depots := config.newDepotLinks(identity.NewAnonymousCredentials(authority), transport.NewRouter(transport.Routes{}))
	defer depots.Close()
	engine := download.NewEngine(download.Config{
		Depots: depots, Site: config.Site, Timeout: config.Timeout, Network: depots.network,
	})
	defer engine.Close()
	defer speedMonitor{flow: depots.network.Receive}.start(options.OnSpeedReport)()
	result, err := engine.GetPortable(ctx, portable, localPath, options)
	return result, classifyError(err)
}

// GetTar is [Client.Get] into a POSIX tar archive, whose members start with the name of remotePath. It writes no local
// file, and only verified bytes. After an error the archive ends inside a member, so that tar rejects it.
// options must not have Follow, Shard or OnDryRun.
func (c *Client) GetTar(ctx context.Context, remotePath string, output io.Writer, options GetOptions) (GetResult, error) {
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		_ = download.WriteFailedTar(output) // err is the cause
		return GetResult{}, err
	}
	c.hints.PrepareDownload()
	defer c.startSpeedReports(c.depots.network.Receive, options.OnSpeedReport)()
	result, err := c.downloads.GetTar(ctx, remotePath, output, options)
	return result, classifyError(err)
}

// CheckLocalLinks applies the rule of [transferapi.GetOptions.FollowLocalLinks] for a caller that writes the copy of remotePath itself.
// It fails if localPath is, or leads through, a symlink that has the name of a component of remotePath.
func CheckLocalLinks(remotePath, localPath string) error {
	return destination.CheckLocalLinks(localPath, remotePath)
}
