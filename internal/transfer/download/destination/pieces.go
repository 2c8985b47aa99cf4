package destination

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/shard"
)

// The shards of one download write their pieces of a large file into one partial file, without locks. It lies in a hidden
// directory, which its creator renames into place with the file in it, so that all shards find the same file. That has a random
// name and is never created again. An empty marker with that name says that a piece is durable. Whoever sees all markers publishes.

const (
	// piecesSuffix follows the partial prefix in the name of such a directory.
	piecesSuffix = temporarySuffix + "pieces-"
	// maxJoinAttempts bounds the races that a shard may lose against others that create or remove that directory.
	maxJoinAttempts = 8
)

// SharedPartial is the partial file of which a shard writes one piece. Partial.Resume, Publish and Restart do not apply to it.
type SharedPartial struct {
	*Partial
	piece shard.Piece
}

// OpenSharedPartial joins or creates the partial file of a content of size bytes. The caller must close it.
func (t *Tree) OpenSharedPartial(name, contentKey string, mode fs.FileMode, size int64, piece shard.Piece) (*SharedPartial, error) {
	defer t.acquireThread()()
	if _, err := t.ClaimName(name); err != nil {
		return nil, err
	}
	p := &SharedPartial{t.NewPartial(name, contentKey, mode), piece}
	err := t.withEntry(name, func(final entry) (err error) {
		directory := final.getSibling(formatPiecesName(final.name, contentKey, piece.Count))
		p.absorbPieces(final, directory.name)
		for attempt := 0; attempt < maxJoinAttempts && p.file == nil && err == nil; attempt++ {
			if err = p.joinDirectory(directory); p.file == nil && err == nil {
				err = p.createDirectory(directory, size)
			}
		}
		if p.file == nil {
			return cmp.Or(err, ErrPartialLost)
		}
		p.size, p.writes.writeExclusive = size, p.writeExclusive
		return p.beginPiece(final)
	})
	if err != nil {
		p.Close()
	}
	return p, p.describeError(err)
}

func formatPiecesName(finalName, contentKey string, pieceCount int) string {
	return fmt.Sprintf("%s%s%.8x", formatPartialPrefix(finalName), piecesSuffix, sha256.Sum256(fmt.Append(nil, pieceCount, " ", contentKey)))
}

// absorbPieces frees the space of the abandoned pieces of the file, except those in the directory ownName. If that is empty,
// p takes over pieces of its content. A shard that is still writing them without a lock then fails with ErrPartialLost.
func (p *Partial) absorbPieces(final entry, ownName string) {
	for _, name := range p.tree.listHiddenNames(p.name, piecesSuffix) {
		hasContent := false
		for count := 2; count <= shard.MaxCount && ownName == "" && !hasContent; count++ {
			hasContent = name == formatPiecesName(final.name, p.contentKey, count)
		}
		directory := final.getSibling(name)
		children, _ := p.tree.readChildren(directory.getName())
		index := slices.IndexFunc(children, func(child fs.DirEntry) bool { return !strings.Contains(child.Name(), ".") })
		if index < 0 || ownName != "" && strings.HasPrefix(name, ownName) {
			continue
		}
		pieces := directory.getChild(children[index].Name())
		if hasContent && p.file == nil && p.takeOver(pieces, final) {
			p.tree.removeFlatDirectory(directory)
		} else if file, _ := p.tree.unlinkAbandoned(pieces, unix.LOCK_EX); file != nil {
			file.Close()
			p.tree.removeFlatDirectory(directory)
		}
	}
}

// joinDirectory sets p.file if directory has one. Otherwise that has been published, and the markers go.
func (p *SharedPartial) joinDirectory(directory entry) error {
	children, err := p.tree.readChildren(directory.getName())
	if isGone(err) {
		return nil
	} else if err != nil {
		return err
	}
	// Some file systems show another owner for the user's own files, but only an owner can set a time.
	if stat, err := directory.stat(); err == nil && int(stat.Uid) != os.Geteuid() {
		if err := directory.setModTime(time.Now()); err != nil {
			return err
		}
	}
	for _, child := range children {
		if hidden := directory.getChild(child.Name()); !strings.Contains(child.Name(), ".") {
			if p.file, err = hidden.open(os.O_RDWR, 0); err == nil {
				p.hiddenName = hidden.name
				tryLock(p.file, unix.LOCK_SH)
			} else if isGone(err) {
				continue
			}
			return err
		}
	}
	for _, child := range children {
		_ = directory.getChild(child.Name()).remove() // another shard may be removing it too
	}
	return nil
}

func isGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESTALE) }

// createDirectory succeeds also if another shard has just created it.
func (p *SharedPartial) createDirectory(directory entry, size int64) error {
	private := directory.getSibling(directory.name + generateNameSuffix())
	if err := p.tree.changeParent(private, func() error { return private.makeDirectory(ownerAccess) }); err != nil {
		return err
	}
	file, err := private.getChild(generateNameSuffix()).open(os.O_RDWR|os.O_CREATE|os.O_EXCL, p.mode)
	if err == nil {
		_, err = file.WriteAt(zeroBlock[:1], size-1) // no shard may change the size once another writes
		err = cmp.Or(err, file.Close())
	}
	if err == nil {
		if err = p.tree.changeParent(directory, func() error { return directory.replaceWith(private) }); err == nil {
			return nil
		}
	}
	if p.tree.removeFlatDirectory(private); errors.Is(err, fs.ErrExist) || isGone(err) {
		return nil
	}
	return err
}

func (p *SharedPartial) getMarker(final entry, index int, state string) entry {
	return final.getSibling(fmt.Sprintf("%s.%d.%s", p.hiddenName, index, state))
}

// beginPiece makes the file resumable if this piece has been begun before. It is then verified again, even if it was finished.
func (p *SharedPartial) beginPiece(final entry) error {
	begun := p.getMarker(final, p.piece.Index, "begun")
	_ = begun.replaceWith(p.getMarker(final, p.piece.Index, "finished")) // there is usually none
	err := begun.createMarker()
	if errors.Is(err, fs.ErrExist) {
		p.resumed, p.resumedSize, err = p.file, p.size, nil
	} else if isGone(err) {
		return ErrPartialLost
	}
	return err
}

func (e entry) createMarker() error {
	file, err := e.open(os.O_WRONLY|os.O_CREATE|os.O_EXCL, resumableMode)
	if err != nil {
		return err
	}
	return file.Close()
}

// FinishPiece follows the writes of all of the piece. If the other pieces are finished too, it publishes the file.
// It fails with ErrPartialLost if another download has published or removed the file.
func (p *SharedPartial) FinishPiece(attributes exnode.Attributes) error {
	if err := p.Sync(); err != nil {
		return errors.Join(p.describeError(err), p.Remove()) // as in makeDurable
	}
	var isWhole bool
	err := p.tree.withEntry(p.name, func(final entry) error {
		if err := p.getMarker(final, p.piece.Index, "finished").createMarker(); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		// A listing after a change of its directory is not answered from the cache of a network file system, as a lookup may be.
		children, err := p.tree.readChildren(path.Join(final.parentName, path.Dir(p.hiddenName)))
		isWhole = p.piece.Count == len(slices.DeleteFunc(children, func(child fs.DirEntry) bool {
			return !strings.HasPrefix(child.Name(), path.Base(p.hiddenName)+".") || !strings.HasSuffix(child.Name(), ".finished")
		}))
		return err
	})
	if isGone(err) {
		return ErrPartialLost
	} else if err != nil || !isWhole {
		return p.describeError(err)
	} else if err := p.Publish(p.size, attributes); err != nil {
		return err
	}
	return p.tree.withEntry(p.name, func(final entry) error {
		p.tree.removeFlatDirectory(final.getSibling(path.Dir(p.hiddenName)))
		for _, name := range p.tree.listHiddenNames(p.name, partialKind) {
			p.absorbPartial(final.getSibling(name))
		}
		return nil
	})
}

// removeFlatDirectory removes a directory of files. One that stays does no harm, and another download may be removing it too.
func (t *Tree) removeFlatDirectory(directory entry) {
	children, _ := t.readChildren(directory.getName())
	for _, child := range children {
		_ = directory.getChild(child.Name()).remove()
	}
	_ = t.changeParent(directory, directory.removeDirectory)
}

// removePieces takes a file that is whole. It removes what shards had written of any version when its directory was read.
func (t *Tree) removePieces(name string, final entry) {
	for _, pieceName := range t.listHiddenNames(name, piecesSuffix) {
		t.removeFlatDirectory(final.getSibling(pieceName))
	}
}

// RemovePieces is removePieces for files that have become whole, with what shards have written since their directories were read.
func (t *Tree) RemovePieces(names []string) {
	contents := map[string]directoryContents{} // by the name of a directory
	for _, name := range names {
		parentName := path.Dir(name)
		if _, isRead := contents[parentName]; !isRead {
			contents[parentName], _ = t.readContents(parentName, false) // a later download removes what this one misses
		}
		for _, pieceName := range contents[parentName].hiddenNames[hiddenKey{formatPartialPrefix(path.Base(name)), piecesSuffix}] {
			t.removeHidden(path.Join(parentName, pieceName))
		}
	}
}
