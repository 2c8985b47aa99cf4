//go:build linux

package main

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const peerPort, peerBucket, peerRegion = 9000, "bench", "us-east-1"

var (
	coordinatorAddress = getAddress(writerSite, 1)
	peerCredentials    = aws.Credentials{AccessKeyID: "GK" + generateHex(12), SecretAccessKey: generateHex(32)}
)

func generateHex(byteCount int) string {
	data := make([]byte, byteCount)
	rand.Read(data)
	return hex.EncodeToString(data)
}

// getS3Address has a port of its own for each host, by which MinIO tells itself from the other servers on this machine.
func getS3Address(host netip.Addr) string {
	return fmt.Sprint(host, ":", peerPort+int(host.As4()[2])<<8+int(host.As4()[3]))
}

// s3Peer spreads a client's requests over the servers of its own site.
type s3Peer struct{}

func (s3Peer) sendS3Request(c peerClient, number int, method, key string, body []byte) ([]byte, error) {
	server := getDepotAddress(c.siteIndex, number%len(c.trial.network[c.siteIndex].depots))
	return c.sendRequest(method, fmt.Sprintf("http://%s/%s/%s", getS3Address(server), peerBucket, key), body, func(request *http.Request) error {
		const payloadHash = "UNSIGNED-PAYLOAD"
		request.Header.Set("X-Amz-Content-Sha256", payloadHash)
		return signer.NewSigner().SignHTTP(c.trial.ctx, peerCredentials, request, payloadHash, "s3", peerRegion, time.Now())
	})
}

func (p s3Peer) putObject(c peerClient, number int, data []byte) (string, error) {
	key := generateHex(8)
	_, err := p.sendS3Request(c, number, http.MethodPut, key, data)
	return key, err
}

func (p s3Peer) getObject(c peerClient, number int, key string) ([]byte, error) {
	return p.sendS3Request(c, number, http.MethodGet, key, nil)
}

// minio has erasure sets of one drive at each site, of which any two may be lost. It syncs every shard.
type minio struct{ s3Peer }

func (p minio) start(t *peerTrial) error {
	var drives []string
	for _, address := range t.servers {
		drives = append(drives, "http://"+getS3Address(address)+t.getDiskPath(address))
	}
	err := runForEach(t.servers, func(address netip.Addr) error {
		command := t.newCommand(address, slices.Concat([]string{"server", "--address", getS3Address(address)}, drives)...)
		command.Env = append(command.Env, "MINIO_ROOT_USER="+peerCredentials.AccessKeyID, "MINIO_ROOT_PASSWORD="+peerCredentials.SecretAccessKey,
			"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MINIO_SCANNER_SPEED=slowest", "MINIO_STORAGE_CLASS_STANDARD=EC:2",
			fmt.Sprint("MINIO_ERASURE_SET_DRIVE_COUNT=", len(t.servers)/len(t.network[writerSite].depots)),
			"_MINIO_SERVER_LOCAL="+getS3Address(address))
		return t.startServer(command)
	})
	return errors.Join(err, t.retryUntilStarted(func() error {
		_, err := p.sendS3Request(t.newPeerClient(host{}), 0, http.MethodPut, "", nil)
		return err
	}))
}

// garage keeps three replicas in distinct zones, and acknowledges a write once two have synced it. Its metadata is not on the hard disks.
type garage struct{ s3Peer }

const garageConfig = `metadata_dir = "metadata"
data_dir = "disk"
replication_factor = 3
data_fsync = true
metadata_fsync = true
compression_level = "none"
block_size = "4MiB"
rpc_bind_addr = "%[1]s:3901"
rpc_public_addr = "%[1]s:3901"
rpc_secret = %[2]q
[s3_api]
s3_region = %[3]q
api_bind_addr = %[4]q
`

func (garage) start(t *peerTrial) error {
	runCommand := func(address netip.Addr, arguments ...string) (output string, _ error) {
		err := t.retryUntilStarted(func() error {
			stdout, err := t.newCommand(address, append([]string{"-c", "garage.toml"}, arguments...)...).Output()
			output = strings.TrimSpace(string(stdout))
			return err
		})
		if err != nil {
			err = fmt.Errorf("garage %q: %w", arguments, err)
		}
		return output, err
	}
	for _, address := range t.servers {
		config := fmt.Sprintf(garageConfig, address, peerCredentials.SecretAccessKey, peerRegion, getS3Address(address))
		err := os.WriteFile(filepath.Join(t.getHostPath(address), "garage.toml"), []byte(config), 0o644)
		if err := errors.Join(err, t.startServer(t.newCommand(address, "-c", "garage.toml", "server"))); err != nil {
			return err
		}
	}
	var steps [][]string
	for index, address := range t.servers {
		node, err := runCommand(address, "node", "id", "-q")
		if err != nil {
			return err
		}
		if index > 0 {
			steps = append(steps, []string{"node", "connect", node})
		}
		id, _, _ := strings.Cut(node, "@")
		steps = append(steps, []string{"layout", "assign", "-z", fmt.Sprint("site", getSiteIndex(address)), "-c", "50G", id})
	}
	for _, arguments := range append(steps,
		[]string{"layout", "apply", "--version", "1"}, []string{"bucket", "create", peerBucket},
		[]string{"key", "import", "--yes", peerCredentials.AccessKeyID, peerCredentials.SecretAccessKey},
		[]string{"bucket", "allow", "--read", "--write", peerBucket, "--key", peerCredentials.AccessKeyID}) {
		if _, err := runCommand(t.servers[0], arguments...); err != nil {
			return err
		}
	}
	return nil
}

// seaweed keeps three replicas in distinct data centers, and each write asks for a sync. Its
// clients use the volume servers directly, without a filer, so it has no names and no tree.
type seaweed struct{}

var seaweedMaster = fmt.Sprint(coordinatorAddress, ":", peerPort)

func (seaweed) start(t *peerTrial) error {
	newFlags := func(role string, address netip.Addr) []string {
		return []string{"-logtostderr", role, "-ip", address.String(), "-ip.bind", address.String(), "-port", fmt.Sprint(peerPort)}
	}
	err := t.startServer(t.newCommand(coordinatorAddress,
		append(newFlags("master", coordinatorAddress), "-mdir=.", "-peers=none", "-telemetry=false", "-defaultReplication=200")...))
	err = errors.Join(err, runForEach(t.servers, func(address netip.Addr) error {
		return t.startServer(t.newCommand(address, append(newFlags("volume", address),
			"-master", seaweedMaster, "-dir=disk", "-max=6", "-dataCenter", fmt.Sprint("site", getSiteIndex(address)))...))
	}))
	c := t.newPeerClient(host{})
	err = errors.Join(err, t.retryUntilStarted(func() error {
		status, err := c.sendRequest(http.MethodGet, "http://"+seaweedMaster+"/dir/status", nil, nil)
		if count := strings.Count(string(status), `"Url"`); count < len(t.servers) {
			err = errors.Join(err, fmt.Errorf("%d of %d volume servers have joined", count, len(t.servers)))
		}
		return err
	}))
	// Nearly every slot gets a volume, so that all servers have about as many.
	return errors.Join(err, t.retryUntilStarted(func() error {
		_, err := c.sendRequest(http.MethodGet, fmt.Sprintf("http://%s/vol/grow?replication=200&count=%d", seaweedMaster, len(t.servers)*11/6), nil, nil)
		return err
	}))
}

// seaweedAssignment is the master's choice of a volume.
type seaweedAssignment struct {
	FileID string `json:"fid"`
	URL    string
}

func (seaweed) putObject(c peerClient, _ int, data []byte) (string, error) {
	var assignment seaweedAssignment
	reply, err := c.sendRequest(http.MethodGet, "http://"+seaweedMaster+"/dir/assign", nil, nil)
	if err := errors.Join(err, json.Unmarshal(reply, &assignment)); err != nil {
		return "", err
	}
	_, err = c.sendRequest(http.MethodPut, fmt.Sprintf("http://%s/%s?fsync=true", assignment.URL, assignment.FileID), data, func(request *http.Request) error {
		request.Header.Set("Content-Type", "image/jpeg") // a type that it does not try to compress
		return nil
	})
	return assignment.FileID, err
}

// getObject prefers a replica at the client's site.
func (seaweed) getObject(c peerClient, number int, fileID string) ([]byte, error) {
	var volume struct {
		Locations []struct{ URL, DataCenter string }
	}
	reply, err := c.sendRequest(http.MethodGet, "http://"+seaweedMaster+"/dir/lookup?volumeId="+fileID, nil, nil)
	if err := errors.Join(err, json.Unmarshal(reply, &volume)); err != nil {
		return nil, err
	}
	server := volume.Locations[number%len(volume.Locations)].URL
	for _, location := range volume.Locations {
		if location.DataCenter == fmt.Sprint("site", c.siteIndex) {
			server = location.URL
		}
	}
	return c.sendRequest(http.MethodGet, "http://"+server+"/"+fileID, nil, nil)
}
