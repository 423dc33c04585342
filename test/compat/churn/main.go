// Churn runs a command against a new cluster whose tablets never keep still.
//
//	churn TERN FOLDER COMMAND [ARGUMENT...]
//
// TERN is the tern program, and FOLDER is for the cluster. The command finds it by
// BIGTABLE_EMULATOR_HOST or TERN_CLUSTER. Churn fails if the command does, if no tablet was split and
// moved meanwhile, or if the cluster is left unsound.
//
// If TERN is "emulator", the command gets Google's emulator instead.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"cloud.google.com/go/bigtable/bttest"
	"google.golang.org/grpc"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/model/cell"
)

const (
	// pause is short because some tests keep their table for only a moment.
	pause = 20 * time.Millisecond
	// maxTablets is where merges take over, so that a table can be split for ever.
	maxTablets = 12
	// maxCandidates bounds the scan for a row to split at.
	maxCandidates = 1000
)

func main() {
	log.SetFlags(0)
	if len(os.Args) < 4 {
		log.Fatal("usage: churn TERN FOLDER COMMAND [ARGUMENT...]")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1], os.Args[2], func(addr string) error {
		cmd := exec.CommandContext(ctx, os.Args[3], os.Args[4:]...)
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "BIGTABLE_EMULATOR_HOST="+addr, "TERN_CLUSTER="+os.Args[2]), os.Stdout, os.Stderr
		return cmd.Run()
	})
	if stop(); err != nil {
		log.Fatal("churn: ", err)
	}
}

func run(ctx context.Context, binary, dir string, command func(addr string) error) error {
	if binary == "emulator" {
		emulator, err := bttest.NewServer("127.0.0.1:0", grpc.MaxRecvMsgSize(cell.MaxRowBytes))
		if err != nil {
			return err
		}
		defer emulator.Close()
		return command(emulator.Addr)
	}
	cluster, err := local.Start(ctx, local.Options{Binary: binary, Dir: dir})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	client, err := tern.Connect(ctx, cluster.Seeds()...)
	if err != nil {
		return err
	}
	defer client.Close()

	s := &spoon{client: client, servers: cluster.WithRole(local.Server)}
	stirring, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		err = command(s.servers[0].Bigtable)
	}()
	for backoff.Sleep(stirring, pause) == nil {
		s.stir(ctx)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	log.Printf("churn: %d splits, %d moves, %d merges, %d compactions", s.splits, s.moves, s.merges, s.compactions)
	if s.splits == 0 || s.moves == 0 {
		err = errors.Join(err, errors.New("no tablet was split and moved: did the command reach the cluster?"))
	}
	return errors.Join(err, awaitSound(ctx, client))
}

// spoon counts what it has done. What fails does not count, and is no fault: tables come and go.
type spoon struct {
	client  *tern.Client
	servers []local.Node

	splits, moves, merges, compactions int
}

func count(n *int, err error) {
	if err == nil {
		*n++
	}
}

// stir splits some table at one of its rows, and moves that row to another server.
func (s *spoon) stir(ctx context.Context) {
	tables, _ := s.client.ListTables(ctx)
	if len(tables) == 0 {
		return
	}
	table := oneOf(tables).Name
	tablets, _ := s.client.Tablets(ctx, table)
	if len(tablets) == 0 {
		return
	}
	key := s.someKey(ctx, table, oneOf(tablets).Start)
	count(&s.splits, s.client.Split(ctx, table, key))
	var owner string
	for _, t := range tablets {
		if bytes.Compare(t.Start, key) <= 0 {
			owner = t.Server
		}
	}
	others := slices.DeleteFunc(slices.Clone(s.servers), func(n local.Node) bool { return n.Name == owner })
	count(&s.moves, s.client.Move(ctx, table, key, oneOf(others).Name))
	if len(tablets) >= maxTablets {
		count(&s.merges, s.client.Merge(ctx, table, oneOf(tablets[:len(tablets)-1]).Start))
	}
	if rand.N(maxTablets) == 0 {
		count(&s.compactions, s.client.Compact(ctx, table))
	}
}

// someKey returns that of a row near a place. If the table is empty, it makes one up.
func (s *spoon) someKey(ctx context.Context, table string, near []byte) []byte {
	key, seen := []byte{byte(rand.Uint32())}, 0
	for _, rows := range []tern.RowSet{tern.Range(near, nil), tern.All()} {
		for row, err := range s.client.Table(table).Scan(ctx, rows, tern.Limit(maxCandidates), tern.Where(tern.StripValues())) {
			if seen++; err == nil && rand.N(seen) == 0 {
				key = bytes.Clone(row.Key)
			}
		}
		if seen > 0 {
			break
		}
	}
	return key
}

func oneOf[T any](choices []T) T { return choices[rand.N(len(choices))] }

// awaitSound is `tern check --wait`.
func awaitSound(ctx context.Context, client *tern.Client) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return backoff.Until(ctx, func() error {
		report, err := client.Check(ctx)
		if err == nil && len(report.Problems) > 0 {
			err = fmt.Errorf("the cluster is left unsound: %q", report.Problems)
		}
		return err
	})
}
