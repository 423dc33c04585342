package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"sync"

	"github.com/terntables/tern"
)

// This file is a client of the HTTP API, written from docs/using/http.md. What it is told goes to the same judges as any other client's.

type webRow struct {
	Key   string    `json:"key"`
	Cells []webCell `json:"cells"`
}

type webCell struct {
	Family    string `json:"family"`
	Qualifier string `json:"qualifier"`
	Timestamp int64  `json:"timestamp"`
	Value     string `json:"value"`
}

// web has Go's defaults, as a user's client would. So it follows redirects, and repeats a GET whose idle connection has broken.
var web = sync.OnceValue(func() *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: client.TLS.Clone(), MaxIdleConnsPerHost: 16}}
})

func escape(raw []byte) string {
	var out []byte
	for i, c := range raw {
		if c < ' ' || c > '~' || c == '\\' {
			out = hex.AppendEncode(append(out, `\x`...), raw[i:i+1])
		} else {
			out = append(out, c)
		}
	}
	return string(out)
}

var escapedByte = regexp.MustCompile(`\\x[0-9a-fA-F]{2}`)

func unescape(text string) []byte {
	return escapedByte.ReplaceAllFunc([]byte(text), func(match []byte) []byte {
		raw, _ := hex.AppendDecode(nil, match[2:])
		return raw
	})
}

func anyServer() *node { return pick(allServers()...) }

// ask returns the whole of an answer, or an error if it broke off.
func (n *node) ask(ctx context.Context, method, path string, query url.Values, body []byte) (status int, answer []byte, _ error) {
	address := url.URL{Scheme: "https", Host: n.at(ports["server"][1]), Path: path, RawQuery: query.Encode()}
	request, err := http.NewRequestWithContext(ctx, method, address.String(), bytes.NewReader(body))
	if err != nil {
		giveUp("%v", err)
	}
	if request.Header.Set("Content-Type", "application/x-ndjson"); *secure {
		request.Header.Set("Authorization", "Bearer "+client.Token)
	} else {
		request.URL.Scheme, request.Host = "http", "localhost" // The name that it advertises may have changed.
	}
	reply, err := web().Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer func() { _ = reply.Body.Close() }()
	answer, err = io.ReadAll(reply.Body)
	return reply.StatusCode, answer, err
}

// getLines reads an answer that has a T on each line.
func getLines[T any](ctx context.Context, table, what string, query url.Values) (lines []T, _ error) {
	status, answer, err := anyServer().ask(ctx, http.MethodGet, "/v1/tables/"+table+"/"+what, query, nil)
	if err != nil {
		return nil, err
	}
	if status != http.StatusOK {
		return nil, fromProblem(status, answer, 1)[0]
	}
	for line := range bytes.Lines(answer) {
		var one T
		if err := json.Unmarshal(line, &one); err != nil {
			broken(89, "a whole answer of /%s has the line %.200q", what, line)
			return nil, err
		}
		lines = append(lines, one)
	}
	count("reads over HTTP", 89)
	return lines, nil
}

// postRows returns what each row was told.
func (n *node) postRows(ctx context.Context, table string, rows []webRow) []error {
	var body bytes.Buffer
	for _, row := range rows {
		_ = json.NewEncoder(&body).Encode(row) // It has only strings and numbers.
	}
	status, answer, err := n.ask(ctx, http.MethodPost, "/v1/tables/"+table+"/rows", url.Values{"escaped": {"true"}}, body.Bytes())
	if err != nil {
		status, answer = 0, []byte(err.Error())
	}
	count(fmt.Sprint("writes over HTTP with the status ", status), 89)
	return fromProblem(status, answer, len(rows))
}

// fromProblem translates an answer by the table in docs/using/http.md.
func fromProblem(status int, answer []byte, rows int) []error {
	errs := make([]error, rows)
	if status == http.StatusOK {
		return errs
	}
	of := func(code string) error {
		switch code {
		case "unavailable":
			return fmt.Errorf("%w: %d %.300s", tern.ErrRefused, status, answer)
		case "invalid", "unauthenticated", "denied", "not_found", "conflict", "unimplemented":
			return fmt.Errorf("%w: %w: %d %.300s", tern.ErrRefused, tern.ErrInvalid, status, answer)
		}
		return fmt.Errorf("%w: %d %.300s", tern.ErrUnknown, status, answer)
	}
	var problem struct {
		Code   string
		Failed []struct {
			Line int
			Code string
		}
	}
	if json.Unmarshal(answer, &problem) != nil && status/100 == 4 {
		problem.Code = "invalid"
	}
	for i := range errs {
		if problem.Failed == nil {
			errs[i] = of(problem.Code)
		}
	}
	for _, failure := range problem.Failed {
		if failure.Line < 1 || failure.Line > rows {
			broken(89, "a write of %d lines was told: %s", rows, answer)
			continue
		}
		errs[failure.Line-1] = of(failure.Code)
	}
	return errs
}

// postPuts sends writes that have only puts.
func (n *node) postPuts(ctx context.Context, table string, ops ...*op) []error {
	rows := make([]webRow, len(ops))
	for i, o := range ops {
		rows[i].Key = o.Row
		for _, m := range o.Mutations {
			rows[i].Cells = append(rows[i].Cells, webCell{m.Family, m.Column, m.Time * 1000, escape(valueOf(m.Value))})
		}
	}
	return n.postRows(ctx, table, rows)
}

func getRows(ctx context.Context, keys []string) (found []foundRow, _ error) {
	rows, err := getLines[webRow](ctx, rowsTable, "rows", url.Values{"key": keys})
	for _, row := range rows {
		one := foundRow{key: row.Key}
		for _, c := range row.Cells {
			one.cells = append(one.cells, cellOf(c.Family, unescape(c.Qualifier), c.Timestamp, unescape(c.Value)))
		}
		found = append(found, one)
	}
	return found, err
}
