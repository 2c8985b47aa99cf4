package download

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
)

const falseCount, falseLength, trueLength = 500, 64 << 20, 4 * exnode.BlockSize

// saveFileWithFalseLengths returns /run/a and its last extent, which is the only one that is stored.
func (f *fixture) saveFileWithFalseLengths() (*fakeFile, exnode.Extent) {
	file := f.storeContent("/run/a", fetchtest.GenerateData(1, trueLength), trueLength)
	stored, invented := file.extents[0], f.storeContent("/other", fetchtest.GenerateData(2, 100), 100).extents[0]
	f.FreeReplicas(invented.Replicas...)
	file.extents = nil
	for index := range int64(falseCount) {
		invented.Offset, invented.Length = index*falseLength, falseLength
		file.extents = append(file.extents, invented)
	}
	stored.Offset = invented.End()
	file.extents = append(file.extents, stored)
	file.Size, file.ExtentCount = falseCount*falseLength+trueLength, falseCount+1
	f.commitFile(file)
	return file, stored
}

func TestFileWithManyFalseExtentLengthsIsOnlyProbed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.saveFileWithFalseLengths()
		result, err := f.getRun(Options{})
		var missing *exnode.MissingExtentsError
		require.ErrorAs(t, err, &missing)
		require.Len(t, missing.Extents, falseCount)
		require.EqualValues(t, trueLength, result.TransferredBytes)
		require.Less(t, f.GetTraffic(f.Depots...).RequestCount, falseCount*falseLength/fetch.MaxRequestBytes, "reading the false extents in full takes at least that many requests")
	})
}
