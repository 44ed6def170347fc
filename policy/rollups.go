package policy

import "slices"

// The addresses come from Aave's address book, Compound's deployment files and Morpho's SDK, which also gives
// Morpho's deployment heights. The other heights are lower bounds. Aave v3 predates both Bedrock and Nitro.
var (
	opMainnetProtocols = []Protocol{
		defineDeployment("aave-v3", "the pool", 4_000_000, "0x794a61358D6845594F94dc1DB02A252b5b4814aD"),
		defineDeployment("aave-v4", "the EtherFi Cash spoke", 110_000_000, "0xdffcC3536D932eb51Df51a7F5FA407c4270d5308"),
		defineDeployment("compound-v3", "the USDC, USDT and WETH markets", 110_000_000,
			"0x2e44e174f7D53F0212823acC11C01A11d58c5bCB",
			"0x995E394b8B2437aC8Ce61Ee0bC610D617962B214",
			"0xE36A30D249f7761327fd973001A32010b521b6Fd",
		),
		defineDeployment("morpho-blue", "all markets", 130_770_075, "0xce95AfbB8EA029495c66020883F87aaE8864AF92"),
		defineDeployment("morpho-midnight", "all markets", 159_928_628, "0xD50AeDE57Bf54A8f612C271e38aA2F9E0c23B311"),
	}
	baseProtocols = []Protocol{
		defineDeployment("aave-v3", "the pool", 2_000_000, "0xA238Dd80C259a72e81d7e4664a9801593F98d1c5"),
		defineDeployment("aave-v4", "the MAG7 spoke", 2_000_000, "0x17905Db0e4A3514467539956c084180616AE7B8D"),
		defineDeployment("compound-v3", "the AERO, USDbC, USDC, USDS and WETH markets", 2_000_000,
			"0x784efeB622244d2348d4F2522f8860B96fbEcE89",
			"0x9c4ec768c28520B50860ea7a15bd7213a9fF58bf",
			"0xb125E6687d4313864e53df431d5425969c15Eb2F",
			"0x2c776041CCFe903071AF44aa147368a9c8EEA518",
			"0x46e6b214b524310239732D51387075E0e70970bf",
		),
		defineDeployment("morpho-blue", "all markets", 13_977_148, "0xBBBBBbbBBb9cC5e90e3b3Af64bdAF62C37EEFFCb"),
		defineDeployment("morpho-midnight", "all markets", 48_286_884, "0xAdedD8ab6dE832766Fedf0FaC4992E5C4D3EA18A"),
	}
	arbitrumProtocols = []Protocol{
		defineDeployment("aave-v3", "the pool", 7_000_000, "0x794a61358D6845594F94dc1DB02A252b5b4814aD"),
		defineDeployment("compound-v3", "the USDC.e, USDC, USDT and WETH markets", 87_000_000,
			"0xA5EDBDD9646f8dFF606d7448e414884C7d905dCA",
			"0x9c4ec768c28520B50860ea7a15bd7213a9fF58bf",
			"0xd98Be00b5D27fc98112BdE293e487f8D4cA57d07",
			"0x6f7D514bbD4aFf3BcD1140B7344b32f063dEe486",
		),
		defineDeployment("morpho-blue", "all markets", 296_446_593, "0x6c247b1F6182318877311737BaC0844bAa518F5e"),
		defineDeployment("morpho-midnight", "all markets", 523_873_663, "0xD2bBF921881c5BeF86D6181EaEd3da7c4661ccfE"),
	}
)

// defineDeployment returns the named protocol of Ethereum mainnet with its contracts on another chain.
func defineDeployment(name, markets string, minDeploymentHeight uint64, addresses ...string) Protocol {
	protocol := mainnetProtocols[slices.IndexFunc(mainnetProtocols, func(protocol Protocol) bool { return protocol.Name == name })]
	protocol.Markets, protocol.MinDeploymentHeight, protocol.Contracts = markets, minDeploymentHeight, defineContracts(addresses...)
	protocol.Date, protocol.earlierListings = "2027-01-08", nil
	return protocol
}
