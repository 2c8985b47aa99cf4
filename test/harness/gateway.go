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
	"os"
	"path/filepath"
	"testing"
	"time"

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
func (u User) StartGateway(flags ...string) Gateway {
	command := u.Command(append([]string{"gateway", "--json", "--listen", "127.0.0.1:0"}, flags...)...)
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
