package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	adminpb "cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/terntables/tern"
	"google.golang.org/grpc"
)

// This file has the requests that need no fault to go wrong. A command may refuse, but what it confirms must be so.

// importFrom pipes the output of a shell's command into tern import.
func importFrom(table, producer string) error {
	cmd := exec.Command("bash", "-c", fmt.Sprintf(`{ %s; } | "$0" import %s - --format csv`, producer, table), filepath.Join(*work, "tern"))
	cmd.Env = operatorsEnvironment()
	out, err := cmd.CombinedOutput()
	record("command", map[string]any{"Args": cmd.Args, "Said": string(out), "Err": text(err)})
	return err
}

// keysOf returns the keys of a table's rows, with spaces between them.
func keysOf(table string, options ...tern.ReadOption) string {
	var keys []string
	insist("scanning "+table, func() error {
		ctx, cancel := limited(patience)
		defer cancel()
		found, err := scan(ctx, anyClient().Table(table), tern.All(), options...)
		keys = nil
		for _, row := range found {
			keys = append(keys, row.key)
		}
		return err
	})
	return strings.Join(keys, " ")
}

func tableWith(family string, rows ...string) (name string) {
	name = fmt.Sprint("commands-", serial.Add(1))
	must(28, "table", "create", name, family)
	for _, row := range rows {
		must(73, "put", name, row, "f:v=1")
	}
	return name
}

func tryCommands() {
	tries := []func(){
		func() {
			table := tableWith("f:age=8s")
			if importFrom(table, "echo key,f:v; echo first,1; sleep 12; echo last,2") == nil && !strings.Contains(keysOf(table), "last") {
				broken(34, "an import succeeded, and the line that it took a moment ago has expired")
			}
		},
		func() {
			table := tableWith("f=sum:age=90d")
			if command("add", table, "row", "f:v=1") == nil && keysOf(table) != "row" {
				broken(3, "tern add confirmed an addition that cannot be read")
			}
		},
		func() {
			table := tableWith("f")
			if err := importFrom(table, `printf 'key,f:v\nwhole,123456\nhalf,123'`); keysOf(table) != "whole" || err == nil {
				broken(33, "a producer died within a line. The import ended with %v, and the table has {%s}", err, keysOf(table))
			}
		},
		func() {
			rows := []string{"E42", "Error", "e42", "error"}
			table := tableWith("f", rows...)
			for _, pattern := range []string{`E\d+|[Ee]rror`, `[Ee]rror|E\d+`, `(?i:e)rror|E.2`} {
				var want []string
				for _, row := range rows {
					if regexp.MustCompile("^(?:" + pattern + ")$").MatchString(row) {
						want = append(want, row)
					}
				}
				if got := keysOf(table, tern.Where(tern.KeyMatches(pattern))); got != strings.Join(want, " ") {
					broken(19, "the pattern %s gave {%s} and not %v", pattern, got, want)
				}
			}
		},
		func() {
			table := tableWith("f", "a", "b", "c")
			if command("table", "drop-rows", table, "--prefix", "a", "--prefix", "b") == nil && keysOf(table) != "c" {
				broken(26, "drop-rows of the prefixes a and b succeeded, and left {%s}", keysOf(table))
			}
		},
		tryOtherInstances,
		func() {
			table := tableWith("f", "a")
			administer("protecting "+table, nil, func(ctx context.Context, c *tern.Client) error {
				return c.AlterTable(ctx, table, tern.SetProtected(true))
			})
			for _, args := range [][]string{{"table", "drop-rows", table, "--all"}, {"delete", table, "a"}, {"table", "alter", table, "--set", "f:age=1s"}} {
				if err := command(args...); err == nil || !strings.Contains(err.Error(), "--force") {
					broken(81, "tern %s, on a protected table, did not ask for --force: %v", args, err)
				}
			}
			if sleep(3); keysOf(table) != "a" {
				broken(81, "the protected table %s has lost its row", table)
			}
		},
	}
	together(len(tries), func(i int) { tries[i]() })
	count("rounds of commands", 33, 73, 80, 81)
}

// tryOtherInstances makes a table through the Bigtable API, and tries to change it under an instance that the cluster takes, and under one that it does not.
func tryOtherInstances() {
	const own, other, stranger = "projects/p/instances/i", "projects/p/instances/staging", "projects/p/instances/stranger"
	conn, err := grpc.NewClient("passthrough:///"+members("server")[0].gateway(), gatewayOptions()...)
	if err != nil {
		giveUp("%v", err)
	}
	defer conn.Close()
	ctx, cancel := limited(patience)
	defer cancel()
	admin, data, table := adminpb.NewBigtableTableAdminClient(conn), pb.NewBigtableClient(conn), fmt.Sprint("commands-", serial.Add(1))
	put := func(instance, table, row string) error {
		o := &op{Row: row, Mutations: []mutation{{Verb: "put", cell: cell{"all", "a", 1, "x"}}}}
		_, err := data.MutateRow(ctx, &pb.MutateRowRequest{TableName: instance + "/tables/" + table, RowKey: []byte(row), Mutations: o.entry().Mutations})
		return err
	}
	must(80, "instance", "add", "staging")
	_, err = admin.CreateTable(ctx, &adminpb.CreateTableRequest{Parent: own, TableId: table, Table: &adminpb.Table{ColumnFamilies: map[string]*adminpb.ColumnFamily{"all": {}}}})
	if err := errors.Join(err, put(own, table, "own")); err != nil {
		broken(80, "a table cannot be made and written under the cluster's own instance: %v", err)
		return
	}
	if put(stranger, latestTable, "stranger") == nil {
		broken(80, "a write under %s was taken", stranger)
	}
	written := put(other, table, "other")
	_, deleted := admin.DeleteTable(ctx, &adminpb.DeleteTableRequest{Name: other + "/tables/" + table})
	if written == nil || deleted == nil || keysOf(table) != "own" {
		broken(80, "under another instance a write to %s was told %v, and its deletion %v", table, written, deleted)
	}
}

// overflowPattern reads with a valid pattern whose size, if every repeat is multiplied out, is 1<<64. Any answer will do, but no crash.
func overflowPattern() {
	pattern := "a"
	for i := range 16 {
		pattern = "(?:(?:" + pattern + "){0}" + strings.Repeat("b", 11+min(i, 1)+i/15) + "){16}"
	}
	ctx, cancel := limited(3 * time.Second)
	defer cancel()
	_, err := anyClient().Table(canaryTable).Get(ctx, []byte("canary"), tern.Where(tern.KeyMatches(pattern)))
	record("pattern", []string{pattern, text(err)})
}
