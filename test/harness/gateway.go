package harness

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
)

// The S3 keys of every Gateway.
const (
	AccessKey = "test-access-key"
	SecretKey = "test-secret-key"
)

// Gateway is a running "depotfs gateway", which is killed when the test ends.
type Gateway struct {
	URL string
	// CertificatePath is the self-signed certificate of an HTTPS gateway.
	CertificatePath string
	command         *Command
}

// StartGateway serves plain HTTP on a free loopback port.
func (u User) StartGateway(flags ...string) Gateway { return u.StartGatewayAfter("true", flags...) }

// StartGatewayAfter is StartGateway with the prelude of [Command.WithShellPrelude].
func (u User) StartGatewayAfter(prelude string, flags ...string) Gateway {
	command := u.Command(append([]string{"gateway", "--json", "--listen", "127.0.0.1:0"}, flags...)...).WithShellPrelude(prelude)
	command.Env = append(command.Env, "DEPOTFS_S3_ACCESS_KEY="+AccessKey, "DEPOTFS_S3_SECRET_KEY="+SecretKey)
	command.Stdout = nil
	stdout, err := command.StdoutPipe()
	require.NoError(u.t, err)
	gateway := Gateway{command: command.Start()}
	u.t.Cleanup(func() {
		_ = command.Cmd.Wait() // it has been stopped or killed
		checkLog(u.t, "the gateway at "+gateway.URL, command.stderr.String())
	})
	if err := json.NewDecoder(stdout).Decode(&gateway); err != nil {
		require.Fail(u.t, "the gateway did not start", command.Wait().Stderr)
	}
	return gateway
}

// StartTLSGateway serves HTTPS on a free loopback port.
func (u User) StartTLSGateway() Gateway {
	certificatePath, keyPath := writeLoopbackCertificate(u.t)
	gateway := u.StartGateway("--tls-cert", certificatePath, "--tls-key", keyPath)
	gateway.CertificatePath = certificatePath
	return gateway
}

// GetProcessID returns the ID of the gateway's process.
func (g Gateway) GetProcessID() int { return g.command.Process.Pid }

// PresignGet returns a URL for "BUCKET/KEY" that is valid for an hour.
func (g Gateway) PresignGet(objectPath string) string {
	t := g.command.t
	request, err := http.NewRequest(http.MethodGet, g.URL+"/"+objectPath+"?X-Amz-Expires=3600", nil)
	require.NoError(t, err)
	credentials := aws.Credentials{AccessKeyID: AccessKey, SecretAccessKey: SecretKey}
	address, _, err := v4.NewSigner().PresignHTTP(t.Context(), credentials, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now())
	require.NoError(t, err)
	return address
}

// Stop interrupts the gateway, and returns its log.
func (g Gateway) Stop() string {
	require.NoError(g.command.t, g.command.Process.Signal(os.Interrupt))
	return g.command.Wait().RequireExitCode(0).Stderr
}

func writeLoopbackCertificate(t testing.TB) (certificatePath, keyPath string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "gateway"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	writeBlock := func(blockType string, content []byte) string {
		path := filepath.Join(t.TempDir(), "gateway.pem")
		require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600))
		return path
	}
	return writeBlock("CERTIFICATE", certificate), writeBlock("PRIVATE KEY", encodedKey)
}
