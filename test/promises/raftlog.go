package main

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protowire"
)

// A logEnd is the last entry of a Raft log. It is zero if there is none.
type logEnd struct{ term, index uint64 }

func (e logEnd) behind(other logEnd) bool {
	return e.term < other.term || e.term == other.term && e.index < other.index
}

// endOfLog reads etcd's log on the disk of a master that is off. The machine stays off the network.
func (n *node) endOfLog() (end logEnd) {
	sh("mount -o loop %[1]s.img %[1]s", n.disk())
	defer sh("umount %s", n.disk())
	files, _ := filepath.Glob(filepath.Join(n.dir(), "etcd/member/wal/*.wal")) // In the order of their names.
	for _, name := range files {
		f, err := os.Open(name)
		if err != nil {
			giveUp("%v", err)
		}
		end = end.after(bufio.NewReader(f)) // Most of it may be unused.
		_ = f.Close()
	}
	return end
}

// after follows one file of etcd's log, up to its end or to a record that is torn.
// A record has 7 bytes of length and one of padding, and then a message of its type, a running checksum and its data.
func (e logEnd) after(file io.Reader) logEnd {
	const entry, checksum, snapshot = 2, 4, 5
	var sum uint32
	for frame := uint64(0); binary.Read(file, binary.LittleEndian, &frame) == nil; {
		size, padding := int64(frame&(1<<56-1)), int64(frame>>56&7)
		message, _ := io.ReadAll(io.LimitReader(file, size+padding))
		if size == 0 || int64(len(message)) < size+padding {
			break
		}
		head, data := fields(message[:size])
		if head[1] == checksum {
			sum = uint32(head[2])
		} else if sum = crc32.Update(sum, crc32.MakeTable(crc32.Castagnoli), data); head[1] == 0 || sum != uint32(head[2]) {
			break
		}
		switch body, _ := fields(data); {
		case head[1] == entry: // It may replace entries of an earlier term.
			e = logEnd{body[2], body[3]}
		case head[1] == snapshot && e.behind(logEnd{body[2], body[1]}): // Raft's leader has sent it.
			e = logEnd{body[2], body[1]}
		}
	}
	return e
}

// fields returns the numbers in a protocol buffer's first three fields, and its last field of bytes.
func fields(message []byte) (numbers [4]uint64, data []byte) {
	for {
		field, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			return numbers, data
		}
		_, _, tag := protowire.ConsumeTag(message)
		if kind == protowire.BytesType {
			data, _ = protowire.ConsumeBytes(message[tag:])
		} else if kind == protowire.VarintType && field <= 3 {
			numbers[field], _ = protowire.ConsumeVarint(message[tag:])
		}
		message = message[size:]
	}
}
