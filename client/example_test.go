package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func connectToCluster() *client.Client {
	return must(client.New(must(client.LoadConfig(os.Getenv("DEPOTFS_CONFIG")))))
}

func Example() {
	config := must(client.LoadConfig(os.Getenv("DEPOTFS_CONFIG")))
	c := must(client.New(config))
	defer c.Close()

	result := must(c.Put(context.Background(), "testdata/run", "/runs/43", client.PutOptions{}))
	fmt.Println(result.Files, "files saved")
	// Output: 3 files saved
}

func ExampleClient_Get() {
	c, outputDirectory := connectToCluster(), must(os.MkdirTemp("", "plots"))
	defer c.Close()
	defer os.RemoveAll(outputDirectory)

	result, err := c.Get(context.Background(), "/runs/42", outputDirectory, client.GetOptions{Include: []string{"plt_*"}})
	if missing, ok := errors.AsType[*client.MissingExtentsError](err); ok {
		fmt.Println("unreadable:", missing.Extents)
	}
	fmt.Println(result.Files, "files,", result.Bytes, "bytes, error:", err)
	// Output: 2 files, 23 bytes, error: <nil>
}

func ExampleClient_Open() {
	c := connectToCluster()
	defer c.Close()

	file := must(c.Open(context.Background(), "/runs/42/flash.txt"))
	defer file.Close()
	buffer := make([]byte, 7)
	must(file.ReadAt(buffer, 8))
	fmt.Printf("%s\n", buffer)
	// Output: density
}

func ExampleClient_FS() {
	c := connectToCluster()
	defer c.Close()

	run := c.FS(context.Background(), "/runs/42")
	for _, name := range must(fs.Glob(run, "plots/*")) {
		fmt.Printf("%s: %s", name, must(fs.ReadFile(run, name)))
	}
	// Output:
	// plots/plt_0001: first plot
	// plots/plt_0002: second plot
}

func ExampleGetExNode() {
	c, outputDirectory := connectToCluster(), must(os.MkdirTemp("", "run"))
	defer c.Close()
	defer os.RemoveAll(outputDirectory)
	var exported bytes.Buffer
	must(c.Export(context.Background(), "/runs/42", &exported))

	// The recipient needs neither credentials nor a manager.
	portable := must(exnode.OpenPortable(bytes.NewReader(exported.Bytes())))
	result := must(client.GetExNode(context.Background(), client.Config{}, portable, outputDirectory, client.GetOptions{}))
	fmt.Println(result.Files, "files")
	// Output: 3 files
}
