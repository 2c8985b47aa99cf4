package terminal

import (
	"bufio"
	"fmt"
	"io"
	"strings"

	"github.com/suvela/depotfs/client"
)

// WriteDamagedFilesCSV writes a header and one line for each of files. A spreadsheet takes no cell for a formula, because every path
// begins with a slash or a parenthesis, and is escaped and quoted so that no part of it starts another cell.
func WriteDamagedFilesCSV(output io.Writer, files []client.DamagedFile) error {
	buffered := bufio.NewWriter(output)
	fmt.Fprint(buffered, "path,lost_extents,under_replicated_extents\r\n") // Flush returns any error
	for _, file := range files {
		// Package csv would not quote for a semicolon, at which many spreadsheets split a line.
		fmt.Fprintf(buffered, "\"%s\",%d,%d\r\n", strings.ReplaceAll(EscapeText(file.Path), `"`, `""`), file.LostExtents, file.UnderReplicatedExtents)
	}
	return buffered.Flush()
}
