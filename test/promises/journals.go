package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// journalFaults are power cuts while the storage nodes' journals hold what their logs have not synced. They belong to part 6.
var journalFaults = []*fault{
	{"power cuts of the stores follow each other while journals are replayed", blackout, p(1, 2), 0, func(b *blow) {
		cutPower(members("")...)
		for range 5 {
			revive(members("")...)
			b.wait(1.5)
			cutPower(members("store")...)
		}
		b.after = auditAll
	}},
	{"the stores are killed, replay their journals, and lose power", blackout, p(1, 2), 0, func(b *blow) {
		kill(slices.Concat(members("store"), members("server"))...)
		revive(members("store")...)
		b.wait(2)
		cutPower(members("")...)
		b.after = auditAll
	}},
	{"a journal is cut short, and the other copy boots late", blackout, p(1, 2, 10, 47), 0, func(b *blow) {
		damageJournals(b, func(path string, records []byte) error { return os.Truncate(path, int64(len(records)/2)) })
	}},
	{"a bit flips in a journal, and the other copy boots late", blackout, p(1, 2, 10, 47), 0, func(b *blow) {
		damageJournals(b, func(path string, records []byte) error {
			records[len(records)*9/10] ^= 1
			return os.WriteFile(path, records, 0o600)
		})
	}},
	{"a journal and its mark are lost, and the other copy boots late", blackout, p(1, 2, 10, 47), 0, func(b *blow) {
		damageJournals(b, func(path string, _ []byte) error {
			_ = os.Remove(strings.TrimSuffix(path, ".logs") + ".marks") // A checkpoint may have been removing it.
			return os.Remove(path)
		})
	}},
}

// journals returns those of a storage node that have a record.
func (n *node) journals() []string {
	paths, _ := filepath.Glob(filepath.Join(n.dir(), "*", "journal-*.logs"))
	return slices.DeleteFunc(paths, func(path string) bool {
		f, err := os.Open(path)
		if err != nil {
			return true
		}
		defer func() { _ = f.Close() }()
		var first [1]byte
		_, _ = f.Read(first[:])
		return first[0] == 0
	})
}

func (n *node) harmJournals(damage func(path string, records []byte) error) {
	for _, path := range n.journals() {
		data, err := os.ReadFile(path)
		if err != nil || damage(path, bytes.TrimRight(data, "\x00")) != nil {
			giveUp("%s could not be damaged", path)
		}
		record("damaged", path)
		count("journals damaged", 84)
	}
}

// damageJournals leaves a log's last seconds on two holders, cuts the power, and damages the journals of one while the other stays off.
func damageJournals(b *blow, damage func(path string, records []byte) error) {
	holders := holdersOfALog(b)
	pause(holders[1])
	sleep(3)
	cutPower(members("")...)
	holders[0].powerOn()
	holders[0].harmJournals(damage)
	sh("sync -f %s", holders[0].disk())
	holders[0].newDisk = true
	bootLate(b, holders[2])
}
