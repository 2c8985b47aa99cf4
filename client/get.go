package client

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"io"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link/streams"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/download"
)

type (
	// GetOptions selects what [Client.Get] fetches.
	GetOptions = download.Options
	// GetProgress is the state of a download.
	GetProgress = download.Progress
	// GetResult counts the regular files that a download delivered.
	GetResult = download.Result
	// MissingExtent is a byte range of a file that no replica could supply.
	MissingExtent = exnode.MissingExtent
	// MissingExtentsError names the extents that a download could not read. It is returned as a pointer.
	MissingExtentsError = exnode.MissingExtentsError
)

// Get downloads a file or tree. A directory's contents go into localPath. A
// file goes to localPath, or into it if that is a directory or ends in "/".
//
// Each file gets its final name only once all of it is verified and synced. Repeating a
// Get skips the files that are identical and resumes the incomplete ones. A
// file that fails does not stop the others; if extents are missing, the error
// includes a [MissingExtentsError] that names every one.
func (c *Client) Get(ctx context.Context, remotePath, localPath string, options GetOptions) (GetResult, error) {
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		return GetResult{}, err
	}
	result, err := c.downloads.Get(ctx, remotePath, localPath, options)
	return result, classifyError(err)
}

// Export writes the portable exNode of a file or tree. It contains read keys:
// whoever holds it can download the data with [GetExNode], for as long as the
// replicas that it lists exist.
func (c *Client) Export(ctx context.Context, remotePath string, output io.Writer) (GetResult, error) {
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		return GetResult{}, err
	}
	result, err := c.downloads.Export(ctx, output, exnode.PortableHeader{Root: remotePath, Authority: c.dialer.Credentials.Authority.Raw})
	return result, classifyError(err)
}

// GetExNode is [Client.Get] for the contents of a portable exNode. It needs no
// manager and no credentials: of config it uses only Site, SourceAddress,
// MaxStreams and Timeout, which may all be zero.
func GetExNode(ctx context.Context, config Config, portable *exnode.Portable, localPath string, options GetOptions) (GetResult, error) {
	authority, err := x509.ParseCertificate(portable.Authority)
	if err != nil {
		return GetResult{}, fmt.Errorf(`invalid exNode file: "authority": %w`, err)
	}
	dialer := transport.Dialer{Credentials: identity.NewAnonymousCredentials(authority), SourceAddress: config.SourceAddress}
	depots := depotclient.New(dialer)
	defer depots.Close()
	engine := download.NewEngine(download.Config{
		Depots: depots, Site: config.Site, Timeout: cmp.Or(config.Timeout, DefaultTimeout),
		Streams: streams.Options{MaxStreams: config.MaxStreams, MeasureRoundTrip: dialer.MeasureRoundTrip},
	})
	defer engine.Close()
	result, err := engine.GetPortable(ctx, portable, localPath, options)
	return result, classifyError(err)
}
