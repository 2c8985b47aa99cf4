package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/frontend/gateway"
	"github.com/suvela/depotfs/internal/frontend/gateway/objectstore"
	"github.com/suvela/depotfs/internal/frontend/gateway/sigv4"
)

const (
	accessKeyVariable = "DEPOTFS_S3_ACCESS_KEY"
	secretKeyVariable = "DEPOTFS_S3_SECRET_KEY"
	// defaultGatewayTimeout lets an error reach an AWS client before its own 60 s read timeout.
	defaultGatewayTimeout = 30 * time.Second
)

type gatewayFlags struct {
	address                  string
	certificatePath, keyPath string
	replicas                 int
	isPrivate, isPartial     bool
	skipsMD5                 bool
}

func (a *app) newGatewayCommand() *cobra.Command {
	var f gatewayFlags
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the S3 API",
		Long: `Serve the S3 API until interrupted. A bucket is a top-level directory.

S3 clients sign their requests with the keys in $` + accessKeyVariable + ` and
$` + secretKeyVariable + `, use path-style URLs, and act as the user who runs the
gateway. Plain HTTP is served only on a loopback address. --timeout defaults to ` + defaultGatewayTimeout.String() + `.

A directory that an upload has not finished lists what is saved, and a key named
` + exnode.UnfinishedMarkerName + " that cannot be read, so that a copy of it does not succeed.",
		Example: `  export ` + accessKeyVariable + `=me ` + secretKeyVariable + `=$(openssl rand -hex 20)
  depotfs gateway --listen 127.0.0.1:9000
  depotfs gateway --listen :9443 --tls-cert host.crt --tls-key host.key`,
		Args:   cobra.NoArgs,
		PreRun: a.newDefaultTimeoutHook(defaultGatewayTimeout),
	}
	flags := command.Flags()
	flags.StringVar(&f.address, "listen", "127.0.0.1:9000", "listen on this `host:port`")
	flags.StringVar(&f.certificatePath, "tls-cert", "", "serve HTTPS with the certificate chain in this PEM `file`")
	flags.StringVar(&f.keyPath, "tls-key", "", "PEM `file` with the private key of --tls-cert")
	flags.IntVar(&f.replicas, "replicas", 0, "keep new objects at `k` sites or more (default: the cluster's setting)")
	flags.BoolVar(&f.isPrivate, "private", false, "serve only this user, on a new Unix socket, and stop when standard input ends")
	flags.BoolVar(&f.isPartial, "partial", false, "list and serve what is saved of unfinished trees")
	flags.BoolVar(&f.skipsMD5, "skip-md5", false, "do not read an object for a HEAD if it has no MD5; rclone --checksum then compares only its size")
	command.MarkFlagsMutuallyExclusive("private", "listen")
	command.MarkFlagsMutuallyExclusive("private", "tls-cert")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	command.RunE = a.withClient(func(ctx context.Context, c *client.Client, _ []string) error {
		return a.runGateway(ctx, c, f)
	})
	return command
}

func (a *app) runGateway(ctx context.Context, c *client.Client, f gatewayFlags) error {
	credentials, err := readS3Credentials()
	if err != nil {
		return err
	}
	config := gateway.Config{
		Address: f.address, Credentials: credentials, Store: objectstore.Store{Client: c, Replicas: f.replicas, Partial: f.isPartial},
		SkipMD5: f.skipsMD5, Timeout: time.Duration(a.timeout), Logger: slog.New(slog.NewTextHandler(a.stderr, nil)),
	}
	if f.certificatePath != "" {
		certificate, err := tls.LoadX509KeyPair(f.certificatePath, f.keyPath)
		if err != nil {
			return fmt.Errorf("loading --tls-cert and --tls-key: %w", err)
		}
		config.Certificate = &certificate
	}
	if f.isPrivate {
		// A batch job's $TMPDIR can be longer than a socket's path may be.
		directory, err := os.MkdirTemp("/tmp", "depotfs-gateway-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		ctx, config.SocketPath = a.cancelAtEndOfInput(ctx), filepath.Join(directory, "s3")
	}
	server, err := gateway.Listen(config)
	if errors.Is(err, gateway.ErrTLSRequired) {
		return newUsageError("%v; set --tls-cert and --tls-key", err)
	} else if err != nil {
		return err
	}
	endpoint := struct {
		URL    string `json:"url,omitempty"`
		Socket string `json:"socket,omitempty"`
	}{server.URL, config.SocketPath}
	if err := a.printResult(endpoint, "Serving S3 at %s", cmp.Or(endpoint.URL, endpoint.Socket)); err != nil {
		return err
	}
	budget.ReduceGarbage()
	return server.Serve(ctx)
}

func readS3Credentials() (sigv4.Credentials, error) {
	credentials := sigv4.Credentials{AccessKey: os.Getenv(accessKeyVariable), SecretKey: os.Getenv(secretKeyVariable)}
	if credentials.AccessKey == "" || credentials.SecretKey == "" {
		return credentials, newUsageError("set %s and %s to the keys that S3 clients must use", accessKeyVariable, secretKeyVariable)
	}
	if strings.ContainsAny(credentials.AccessKey, "/, ") {
		return credentials, newUsageError("%s must not contain a slash, a comma or a space", accessKeyVariable)
	}
	return credentials, nil
}
