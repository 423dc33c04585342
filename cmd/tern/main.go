// Tern runs the nodes of a Tern Tables cluster, and is its command-line client.
package main

import (
	"os"

	"github.com/terntables/tern/internal/app/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:])) }
