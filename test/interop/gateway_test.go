//go:build interop

package interop

import (
	"cmp"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

const unusualName = "logs/a b+c%20&é=.log"

// s3Fixture runs S3 clients that know of one gateway and have no other configuration.
type s3Fixture struct {
	t       *testing.T
	gateway harness.Gateway
	user    harness.User
	bucket  string // does not exist at first
	source  string // a local tree with one file that needs a multipart upload
}

func TestS3Clients(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{})
	for scheme, gateway := range map[string]harness.Gateway{"http": cluster.StartGateway(), "https": cluster.StartTLSGateway()} {
		for name, test := range map[string]func(s3Fixture){"aws": testAWSCLI, "rclone": testRclone, "s5cmd": testS5cmd, "mixed": testCommandLineTree} {
			t.Run(name+" "+scheme, func(t *testing.T) {
				t.Parallel()
				f := s3Fixture{t, gateway, cluster.ForTest(t), name + "-" + scheme, t.TempDir()}
				for path, size := range map[string]int{"checkpoint": 17<<20 + 1, "empty": 0, "plots/step/1": 1, unusualName: 70000} {
					harness.WriteRandomFile(t, f.source+"/"+path, size)
				}
				test(f)
				f.user.Run("stat", "/"+f.bucket).RequireExitCode(3)
			})
		}
	}
}

func TestMoveOntoTheSameKeyKeepsObjects(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, smallCluster)
	f := s3Fixture{t, cluster.StartGateway(), cluster.User, "runs", t.TempDir()}
	harness.WriteRandomFile(t, f.source+"/small", 1)
	harness.WriteRandomFile(t, f.source+"/multipart", 9<<20)
	cluster.MustRun("put", f.source, "/runs/42")
	for _, commandLine := range []string{
		"aws s3 mv --recursive s3://runs/42/ s3://runs/42 --checksum-algorithm SHA256",
		"aws s3 mv --recursive s3://runs/42/ s3://runs/42 --metadata step=1",
		"s5cmd mv --metadata step=2 s3://runs/42/* s3://runs/42/",
	} {
		require.Error(t, f.newClientCommand(commandLine).Run(), commandLine)
		f.requireDownload("rclone copy :s3:runs/42")
	}
	f.runClient("aws s3 cp s3://runs/42/small s3://runs/42/small --metadata step=3")
	f.runClient("aws s3 rm s3://runs/42/small")
	f.runClient("rclone touch :s3:runs/42/multipart")
	f.runClient("rclone delete :s3:runs/42")
}

// newClientCommand expands $BUCKET and $SOURCE in the words of commandLine to the fixture's fields.
func (f s3Fixture) newClientCommand(commandLine string, arguments ...string) *exec.Cmd {
	words := strings.Fields(strings.NewReplacer("$BUCKET", f.bucket, "$SOURCE", f.source).Replace(commandLine))
	globalFlags := []string{"--endpoint-url", f.gateway.URL}
	if strings.Contains(words[0], "python") {
		globalFlags = nil
	} else if words[0] == "rclone" {
		globalFlags = []string{"--s3-endpoint", f.gateway.URL, "--s3-provider", "Other", "--s3-env-auth", "--retries", "1", "--low-level-retries", "1"}
	}
	command := exec.CommandContext(f.t.Context(), words[0], slices.Concat(globalFlags, words[1:], arguments)...)
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + f.t.TempDir(), "LANG=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true", "AWS_REGION=us-east-1", "AWS_MAX_ATTEMPTS=1",
		"AWS_ENDPOINT_URL=" + f.gateway.URL, "AWS_ACCESS_KEY_ID=" + harness.AccessKey, "AWS_SECRET_ACCESS_KEY=" + harness.SecretKey,
	}
	if path := f.gateway.CertificatePath; path != "" {
		variable := map[string]string{"aws": "AWS_CA_BUNDLE", "rclone": "RCLONE_CA_CERT", "s5cmd": "SSL_CERT_FILE"}[words[0]]
		command.Env = append(command.Env, variable+"="+path)
	}
	return command
}

// runClient runs the result of newClientCommand, which must succeed, and returns its standard output.
func (f s3Fixture) runClient(commandLine string, arguments ...string) string {
	f.t.Helper()
	command := f.newClientCommand(commandLine, arguments...)
	var stderr strings.Builder
	command.Stderr = &stderr
	stdout, err := command.Output()
	require.NoError(f.t, err, "%s\n%s%s", command, stdout, stderr.String())
	return strings.TrimSpace(string(stdout))
}

// requireDownload runs a command with a new output directory, which must then equal the source.
func (f s3Fixture) requireDownload(commandLine string) {
	f.t.Helper()
	outputDirectory := f.t.TempDir()
	f.runClient(commandLine, outputDirectory+"/")
	require.NoError(f.t, sampledata.CompareContents(f.source, outputDirectory))
}

func (f s3Fixture) changeSource() {
	require.NoError(f.t, os.RemoveAll(f.source+"/plots"))
	harness.WriteRandomFile(f.t, f.source+"/"+unusualName, 80000)
}

func testAWSCLI(f s3Fixture) {
	f.runClient("aws s3 mb s3://$BUCKET")
	f.runClient("aws s3 cp --recursive $SOURCE s3://$BUCKET/run --metadata step=7")
	require.Equal(f.t, "7", f.runClient("aws s3api head-object --bucket $BUCKET --key run/checkpoint --query Metadata.step --output text"))
	f.requireDownload("rclone copy :s3:$BUCKET/run")
	f.changeSource()
	f.runClient("aws s3 sync --delete $SOURCE s3://$BUCKET/run")
	require.Empty(f.t, f.runClient("aws s3 sync --delete --dryrun $SOURCE s3://$BUCKET/run"))
	require.NotContains(f.t, f.runClient("aws s3 ls s3://$BUCKET/run/"), "plots")
	for _, algorithm := range []string{"CRC32C", "SHA256"} {
		f.runClient("aws s3 cp $SOURCE/checkpoint s3://$BUCKET/run/ --checksum-algorithm", algorithm)
	}
	f.runClient("aws s3 mv --recursive s3://$BUCKET/run s3://$BUCKET/moved")
	f.requireDownload("aws s3 sync --page-size 1 s3://$BUCKET/moved")

	if f.gateway.CertificatePath == "" {
		response, err := http.Get(f.runClient("aws s3 presign", "s3://"+f.bucket+"/moved/"+unusualName))
		require.NoError(f.t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		require.NoError(f.t, err)
		harness.RequireFileContent(f.t, f.source+"/"+unusualName, content)
		f.runClient(cmp.Or(os.Getenv("DEPOTFS_TEST_PYTHON"), "/usr/bin/python3")+" testdata/presign.py", f.gateway.URL, f.bucket)
	}
	f.runClient("aws s3api put-object --bucket $BUCKET --key moved/")
	f.runClient("aws s3 rb --force s3://$BUCKET")
}

func testRclone(f s3Fixture) {
	f.runClient("rclone copy --s3-upload-cutoff 5M --s3-directory-markers $SOURCE :s3:$BUCKET/run")
	f.runClient("rclone mkdir --s3-directory-markers :s3:$BUCKET/marker")
	f.runClient("rclone check $SOURCE :s3:$BUCKET/run")
	f.changeSource()
	require.NoError(f.t, os.Chtimes(f.source+"/checkpoint", time.Time{}, time.Unix(1e9, 0))) // rclone copies the object onto itself
	f.runClient("rclone sync --s3-directory-markers $SOURCE :s3:$BUCKET/run")
	require.Equal(f.t, "checkpoint\nempty\nlogs/", f.runClient("rclone lsf :s3:$BUCKET/run"))
	require.Contains(f.t, f.runClient("rclone lsl :s3:$BUCKET/run/checkpoint"), "2001-09-0")
	f.runClient("rclone copy :s3:$BUCKET/run :s3:$BUCKET/copy")
	f.runClient("rclone check --download $SOURCE :s3:$BUCKET/copy")
	f.requireDownload("rclone copy --multi-thread-cutoff 1M :s3:$BUCKET/copy")
	f.runClient("rclone backend cleanup :s3:$BUCKET")
	f.runClient("rclone purge --s3-directory-markers :s3:$BUCKET")
}

func testS5cmd(f s3Fixture) {
	f.runClient("s5cmd mb s3://$BUCKET")
	f.runClient("s5cmd cp --part-size 5 $SOURCE/ s3://$BUCKET/run/")
	f.changeSource()
	f.runClient("s5cmd sync --delete $SOURCE/ s3://$BUCKET/run/")
	f.runClient("s5cmd mv s3://$BUCKET/run/* s3://$BUCKET/moved/")
	f.requireDownload("s5cmd cp --part-size 5 s3://$BUCKET/moved/*")
	outputDirectory := f.t.TempDir()
	f.user.MustRun("get", "/"+f.bucket+"/moved", outputDirectory)
	require.NoError(f.t, sampledata.CompareContents(f.source, outputDirectory))
	f.runClient("s5cmd rm s3://$BUCKET/*")
	f.runClient("s5cmd rb s3://$BUCKET")
}

func testCommandLineTree(f s3Fixture) {
	f.user.MustRun("put", f.source, "/"+f.bucket+"/run")
	f.runClient("rclone check $SOURCE :s3:$BUCKET/run")
	f.requireDownload("rclone copy :s3:$BUCKET/run")
	f.requireDownload("aws s3 sync s3://$BUCKET/run")
	f.requireDownload("s5cmd cp s3://$BUCKET/run/*")

	etags := f.runClient("s5cmd ls --etag s3://$BUCKET/run/*")
	f.runClient("rclone sync $SOURCE :s3:$BUCKET/run")
	require.Equal(f.t, etags, f.runClient("s5cmd ls --etag s3://$BUCKET/run/*"), "rclone must find every file up to date")

	// The file is regenerated with its old size, so only an MD5 tells rclone that it is not saved yet.
	regenerated, directory := sampledata.GenerateBytes("regenerated", 17<<20+1), f.t.TempDir()
	require.NoError(f.t, os.WriteFile(directory+"/checkpoint", regenerated, 0o644))
	f.runClient("rclone move --checksum", directory, ":s3:"+f.bucket+"/run")
	require.True(f.t, string(regenerated) == f.user.MustRun("cat", "/"+f.bucket+"/run/checkpoint").Stdout)
	f.runClient("rclone purge :s3:$BUCKET")
}
