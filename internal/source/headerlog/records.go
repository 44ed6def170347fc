package headerlog

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/source/recordlog"
)

const (
	checksumSize = 4
	// maxMappedReadBytes covers each of the dozens of reads of a header's proof, which then need no system call.
	maxMappedReadBytes = 2 << 10
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// recordFile is an array of fixed-size records, each followed by a checksum of its payload and its index.
type recordFile struct {
	*recordlog.File
	payloadSize int
}

// openRecordFile opens or creates a file that must hold count records, and discards any beyond them.
func openRecordFile(path string, payloadSize int, count int64) (recordFile, error) {
	file, err := recordlog.OpenFile(path)
	if err != nil {
		return recordFile{}, err
	}
	records := recordFile{File: file, payloadSize: payloadSize}
	if count > 0 {
		_, err = records.readPayloads(count-1, 1)
	}
	if err == nil {
		err = file.Truncate(records.getOffset(count))
	}
	if err != nil {
		file.Close()
		return recordFile{}, err
	}
	return records, nil
}

func (f recordFile) getOffset(index int64) int64 { return index * int64(f.payloadSize+checksumSize) }

func computeChecksum(index int64, payload []byte) uint32 {
	return crc32.Update(uint32(index), castagnoliTable, payload)
}

// readPayloads returns the concatenated payloads of count records from firstIndex.
func (f recordFile) readPayloads(firstIndex, count int64) ([]byte, error) {
	records := make([]byte, f.getOffset(count))
	var err error
	if len(records) <= maxMappedReadBytes {
		err = f.ReadMapped(records, f.getOffset(firstIndex))
	} else {
		_, err = f.ReadAt(records, f.getOffset(firstIndex))
	}
	if err != nil {
		return nil, apierror.New(apierror.StorageFailure, "read %d records from record %d of %s: %v", count, firstIndex, f.Name(), err)
	}
	payloads, index := records[:0], firstIndex
	for record := range slices.Chunk(records, f.payloadSize+checksumSize) {
		if err := f.verifyRecord(index, record); err != nil {
			return nil, err
		}
		payloads = append(payloads, record[:f.payloadSize]...)
		index++
	}
	return payloads, nil
}

func (f recordFile) verifyRecord(index int64, record []byte) error {
	if binary.BigEndian.Uint32(record[f.payloadSize:]) != computeChecksum(index, record[:f.payloadSize]) {
		return apierror.New(apierror.StorageFailure, "record %d of %s is corrupt: checksum mismatch", index, f.Name())
	}
	return nil
}

// writePayloads writes concatenated payloads as the records from firstIndex. The caller syncs the file.
func (f recordFile) writePayloads(firstIndex int64, payloads []byte) error {
	records, index := make([]byte, 0, f.getOffset(int64(len(payloads)/f.payloadSize))), firstIndex
	for payload := range slices.Chunk(payloads, f.payloadSize) {
		records = binary.BigEndian.AppendUint32(append(records, payload...), computeChecksum(index, payload))
		index++
	}
	return f.WriteBuffers(f.getOffset(firstIndex), records)
}
