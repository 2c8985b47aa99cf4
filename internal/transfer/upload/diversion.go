package upload

import (
	"context"
	"fmt"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// Diversion is an error of [StreamOptions.GetAttributes]. PutStream then leaves its own path unchanged, saves the input at Path
// instead, and returns the Diversion, or the error of that save.
type Diversion struct {
	Path       string
	Attributes exnode.Attributes
}

func (d *Diversion) Error() string { return fmt.Sprintf("the stream was saved at %q instead", d.Path) }

// saveDiverted copies the pending file from depot to depot, because the catalog commits it only at the path at which it began.
func (u *streamUpload) saveDiverted(ctx context.Context, file *session.File, diversion *Diversion) error {
	content, err := file.RegisterPending()
	if err != nil {
		return err
	}
	pending := exnode.File{Attributes: diversion.Attributes, Content: content, Size: u.size}
	pending.Type = exnode.TypeFile
	source := exnode.ExNode{File: pending, Extents: u.engine.reader.Extents(ctx, listing.Entry{File: pending})}
	if _, err := u.engine.Copy(ctx, source, diversion.Path, Options{}); err != nil {
		return err
	}
	return diversion
}
