package policy

// Aave v3 keeps the liquidation event of v2, and Spark is a fork of v3.
var (
	aaveLiquidation = defineEvent(Liquidation, "user",
		"LiquidationCall(address indexed collateralAsset, address indexed debtAsset, address indexed user, uint256, uint256, address liquidator, bool)")
	aaveV3Borrow = defineEvent(Borrow, "onBehalfOf",
		"Borrow(address indexed reserve, address user, address indexed onBehalfOf, uint256, uint8, uint256, uint16 indexed referralCode)")
	aaveV3Repay = defineEvent(Repay, "user", "Repay(address indexed reserve, address indexed user, address indexed repayer, uint256, bool)")
)

// mainnetProtocols lists the deployments on Ethereum mainnet. A published version never changes: to add a contract,
// move the protocol's Date, Markets and contract count to earlierListings, append the contract, and set a new Date.
//
// A MinDeploymentHeight that is a whole number of millions is a lower bound: an indexer's start block or start date,
// rounded down. The others come from the protocol's own deployment files.
var mainnetProtocols = []Protocol{
	{
		Name:                "aave-v1",
		Title:               "Aave v1",
		Markets:             "the main and Uniswap pools",
		Date:                "2027-01-10",
		earlierListings:     []listing{{"2027-01-08", "the main pool", 1}},
		MinDeploymentHeight: 7_000_000,
		Contracts: defineContracts(
			"0x398eC7346DcD622eDc5ae82352F02bE94C62d119", // main
			"0x2F60C3EB259D63dcCa81fDE7Eaa216D9983D7C60", // Uniswap
		),
		Events: []EventLayout{
			defineEvent(Liquidation, "user", "LiquidationCall(address indexed collateral, address indexed reserve, address indexed user,"+
				" uint256, uint256, uint256, address liquidator, bool, uint256)"),
		},
	},
	{
		Name:                "aave-v2",
		Title:               "Aave v2",
		Markets:             "the main, AMM, Arc and RWA pools",
		Date:                "2027-01-08",
		earlierListings:     []listing{{"2027-01-07", "the main, AMM and Arc pools", 3}},
		MinDeploymentHeight: 11_000_000,
		Contracts: defineContracts(
			"0x7d2768dE32b0b80b7a3454c06BdAc94A69DDc7A9", // main
			"0x7937D4799803FbBe595ed57278Bc4cA21f3bFfCB", // AMM
			"0x37D7306019a38Af123e4b245Eb6C28AF552e0bB0", // Arc
			"0xA1a8c33C9a9a9DE231b13a2271a7C09c11C849F1", // RWA, from third-party lists
		),
		Events: []EventLayout{
			aaveLiquidation,
			defineEvent(Borrow, "onBehalfOf", "Borrow(address indexed reserve, address user, address indexed onBehalfOf, uint256, uint256, uint256, uint16 indexed referral)"),
			defineEvent(Repay, "user", "Repay(address indexed reserve, address indexed user, address indexed repayer, uint256)"),
		},
	},
	{
		Name:                "aave-v3",
		Title:               "Aave v3",
		Markets:             "the main, Lido, EtherFi and Horizon pools",
		Date:                "2027-01-07",
		MinDeploymentHeight: 16_000_000,
		Contracts: defineContracts(
			"0x87870Bca3F3fD6335C3F4ce8392D69350B4fA4E2", // main
			"0x4e033931ad43597d96D6bcc25c280717730B58B1", // Lido
			"0x0AA97c284e98396202b6A04024F5E2c65026F3c0", // EtherFi
			"0xAe05Cd22df81871bc7cC2a04BeCfb516bFe332C8", // Horizon
		),
		Events: []EventLayout{
			aaveLiquidation,
			aaveV3Borrow,
			aaveV3Repay,
			defineEvent(BadDebt, "user", "DeficitCreated(address indexed user, address indexed debtAsset, uint256)"),
		},
	},
	{
		Name:                "aave-v4",
		Title:               "Aave v4",
		Markets:             "17 spokes",
		Date:                "2027-01-08",
		earlierListings:     []listing{{"2027-01-07", "12 spokes", 12}},
		MinDeploymentHeight: 22_000_000,
		Contracts: defineContracts(
			"0x973a023A77420ba610f06b3858aD991Df6d85A08", // BLUECHIP_SPOKE
			"0x58131E79531caB1d52301228d1f7b842F26B9649", // ETHENA_CORRELATED_SPOKE
			"0xba1B3D55D249692b669A164024A838309B7508AF", // ETHENA_ECOSYSTEM_SPOKE
			"0xD8B93635b8C6d0fF98CbE90b5988E3F2d1Cd9da1", // FOREX_SPOKE
			"0x65407b940966954b23dfA3caA5C0702bB42984DC", // GOLD_SPOKE
			"0x7EC68b5695e803e98a21a9A05d744F28b0a7753D", // LOMBARD_BTC_SPOKE
			"0x94e7A5dCbE816e498b89aB752661904E2F56c485", // MAIN_SPOKE
			"0x956d8e0A89cfa3744428C4641b5a53B56167a7f9", // USDG_PENDLE_SPOKE
			"0xbF10BDfE177dE0336aFD7fcCF80A904E15386219", // ETHERFI_ESPOKE
			"0x3131FE68C4722e726fe6B2819ED68e514395B9a4", // KELP_ESPOKE
			"0xe1900480ac69f0B296841Cd01cC37546d92F35Cd", // LIDO_ESPOKE
			"0x774b9655413c34809c1f1b16b654465A89EBE989", // USDG_MAPLE_ESPOKE
			"0xAD75cE6354f87F3135cE10621d385d8D1e2562C2", // PAXG_GOLD_SPOKE
			"0x115aF1C2db26cD8ECa3f29055E4E424AF4edF616", // PAXG_PAXOS_ESPOKE
			"0x9EbF0C19BF7dFE859820Cc09E846114b53814e52", // Sentora RLUSD_YIELD_SPOKE
			"0xbb97b61Ad6747D337E5805F2d159d275BB1f0828", // Sentora OUSD_YIELD_SPOKE
			"0xA37e7cdC557f3C7f745FB3F337b6439979662c46", // Sentora BLUECHIP_SPOKE
		),
		Events: []EventLayout{
			defineEvent(Liquidation, "user", "LiquidationCall(uint256 indexed collateralReserveId, uint256 indexed debtReserveId, address indexed user,"+
				" address, bool, uint256, uint256, (int256, int256, uint256), uint256, uint256, uint256)"),
			defineEvent(Borrow, "user", "Borrow(uint256 indexed reserveId, address indexed caller, address indexed user, uint256, uint256)"),
			defineEvent(Repay, "user", "Repay(uint256 indexed reserveId, address indexed caller, address indexed user, uint256, uint256, (int256, int256, uint256))"),
			defineEvent(BadDebt, "user", "ReportDeficit(uint256 indexed reserveId, address indexed user, uint256, (int256, int256, uint256))"),
		},
	},
	{
		Name:                "spark",
		Title:               "Spark",
		Markets:             "the SparkLend pool",
		Date:                "2027-01-07",
		MinDeploymentHeight: 16_000_000,
		Contracts: defineContracts(
			"0xC13e21B648A5Ee794902342038FF3aDAB66BE987", // pool
		),
		Events: []EventLayout{
			aaveLiquidation,
			aaveV3Borrow,
			aaveV3Repay,
		},
	},
	{
		Name:                "compound-v1",
		Title:               "Compound v1",
		Markets:             "all markets",
		Date:                "2027-01-10",
		MinDeploymentHeight: 6_400_278,
		Contracts:           defineContracts("0x3FDA67f7583380E67ef93072294a7fAc882FD7E7"),
		Events: []EventLayout{
			defineEvent(Liquidation, "targetAccount", "BorrowLiquidated(address targetAccount, address assetBorrow, uint256, uint256, uint256, uint256,"+
				" address liquidator, address assetCollateral, uint256, uint256, uint256, uint256)"),
		},
	},
	{
		Name:                "compound-v2",
		Title:               "Compound v2",
		Markets:             "20 cToken markets",
		Date:                "2027-01-07",
		MinDeploymentHeight: 7_710_671,
		Contracts: defineContracts(
			"0xe65cdb6479bac1e22340e4e755fae7e509ecd06c", // cAAVE
			"0x6C8c6b02E7b2BE14d4fA6022Dfd6d75921D90E4E", // cBAT
			"0x70e36f6bf80a52b3b46b3af8e106cc0ed743e8e4", // cCOMP
			"0x5d3a536E4D6DbD6114cc1Ead35777bAB948E3643", // cDAI
			"0x4Ddc2D193948926D02f9B1fE9e1daa0718270ED5", // cETH
			"0xface851a4921ce59e912d19329929ce6da6eb0c7", // cLINK
			"0x95b4eF2869eBD94BEb4eEE400a99824BF5DC325b", // cMKR
			"0x158079Ee67Fce2f58472A96584A73C7Ab9AC95c1", // cREP
			"0xF5DCe57282A584D2746FaF1593d3121Fcac444dC", // cSAI
			"0x4b0181102a0112a2ef11abee5563bb4a3176c9d7", // cSUSHI
			"0x12392f67bdf24fae0af363c24ac620a2f67dad86", // cTUSD
			"0x35a18000230da775cac24873d00ff85bccded550", // cUNI
			"0x39AA39c021dfbaE8faC545936693aC917d5E7563", // cUSDC
			"0xf650C3d88D12dB855b8bf7D11Be6C55A4e07dCC9", // cUSDT
			"0xC11b1268C1A384e55C48c2391d8d480264A3A7F4", // cWBTC
			"0xccF4429DB6322D5C611ee964527D42E5d685DD6a", // cWBTC2
			"0x80a2ae356fc9ef4305676f7a3e2ed04e12c33946", // cYFI
			"0xB3319f5D18Bc0D84dD1b4825Dcde5d5f7266d407", // cZRX
			"0x041171993284df560249B57358F931D9eB7b925D", // cUSDP, from third-party lists
			"0x7713DD9Ca933848F6819F38B8352D9A15EA73F67", // cFEI, from third-party lists
		),
		Events: []EventLayout{
			defineEvent(Liquidation, "borrower", "LiquidateBorrow(address liquidator, address borrower, uint256, address, uint256)"),
			defineEvent(Borrow, "borrower", "Borrow(address borrower, uint256, uint256, uint256)"),
			defineEvent(Repay, "borrower", "RepayBorrow(address, address borrower, uint256, uint256, uint256)"),
		},
	},
	{
		Name:                "compound-v3",
		Title:               "Compound v3",
		Markets:             "the USDC, WETH, USDT, wstETH, USDS, WBTC and two institutional markets",
		Date:                "2027-01-08",
		earlierListings:     []listing{{"2027-01-07", "the USDC, WETH, USDT, wstETH, USDS and WBTC markets", 6}},
		MinDeploymentHeight: 15_000_000,
		Contracts: defineContracts(
			"0xc3d688B66703497DAA19211EEdff47f25384cdc3", // USDC
			"0xA17581A9E3356d9A858b789D68B4d866e593aE94", // WETH
			"0x3Afdc9BCA9213A35503b077a6072F3D0d5AB0840", // USDT
			"0x3D0bb1ccaB520A66e607822fC55BC921738fAFE3", // wstETH
			"0x5D409e56D886231aDAf00c8775665AD0f9897b56", // USDS
			"0xe85Dc543813B8c2CFEaAc371517b925a166a9293", // WBTC
			"0x207158a267CBD2598BB3d611D8CBdEE2709F2F8C", // institutional USDC
			"0xe58fC3D0ECcB7dE485CD1F477427b680c96436d0", // institutional USDG, from an unmerged branch
		),
		Events: []EventLayout{
			defineEvent(Liquidation, "borrower", "AbsorbDebt(address indexed absorber, address indexed borrower, uint256, uint256)"),
			defineEvent(Liquidation, "borrower", "AbsorbCollateral(address indexed absorber, address indexed borrower, address indexed asset, uint256, uint256)"),
			defineEvent(BalanceChange, "src", "Withdraw(address indexed src, address indexed to, uint256)"),
			defineEvent(BalanceChange, "dst", "Supply(address indexed from, address indexed dst, uint256)"),
		},
	},
	{
		Name:                "morpho-blue",
		Title:               "Morpho Blue",
		Markets:             "all markets",
		Date:                "2027-01-07",
		MinDeploymentHeight: 18_883_124,
		Exclusions:          []string{"Morpho pre-liquidations, which contracts of a factory emit"},
		Contracts: defineContracts(
			"0xBBBBBbbBBb9cC5e90e3b3Af64bdAF62C37EEFFCb", // all markets
		),
		Events: []EventLayout{
			defineEvent(Liquidation, "borrower", "Liquidate(bytes32 indexed id, address indexed caller, address indexed borrower, uint256, uint256, uint256, uint256, uint256)"),
			defineEvent(Borrow, "onBehalf", "Borrow(bytes32 indexed id, address, address indexed onBehalf, address indexed receiver, uint256, uint256)"),
			defineEvent(Repay, "onBehalf", "Repay(bytes32 indexed id, address indexed caller, address indexed onBehalf, uint256, uint256)"),
		},
	},
	{
		Name:                "morpho-midnight",
		Title:               "Morpho Midnight",
		Markets:             "all markets",
		Date:                "2027-01-08",
		MinDeploymentHeight: 25_798_183,
		Contracts:           defineContracts("0x471686c42792F93528B000beF54bC10E3aa2045f"),
		Events: []EventLayout{
			defineEvent(Liquidation, "borrower", "Liquidate(address, bytes32 indexed id, address indexed collateral, uint256, uint256, address indexed borrower,"+
				" bool, address, address, uint256, uint256, uint256)"),
		},
	},
	{
		Name:                "morpho-optimizers-v2",
		Title:               "Morpho v2 optimizers",
		Markets:             "the Compound and Aave v2 optimizers",
		Date:                "2027-01-08",
		MinDeploymentHeight: 14_000_000,
		Contracts:           defineContracts("0x8888882f8f843896699869179fb6e4f7e3b58888", "0x777777c9898d384f785ee44acfe945efdff5f3e0"),
		Events: []EventLayout{
			defineEvent(Liquidation, "liquidated",
				"Liquidated(address liquidator, address indexed liquidated, address indexed poolTokenBorrowed, uint256, address indexed poolTokenCollateral, uint256)"),
		},
	},
	{
		Name:                "morpho-optimizer-v3",
		Title:               "Morpho v3 optimizer",
		Markets:             "the Aave v3 optimizer",
		Date:                "2027-01-08",
		MinDeploymentHeight: 17_000_000,
		Contracts:           defineContracts("0x33333aea097c193e66081e930c33020272b33333"),
		Events: []EventLayout{
			defineEvent(Liquidation, "borrower",
				"Liquidated(address indexed liquidator, address indexed borrower, address indexed underlyingBorrowed, uint256, address, uint256)"),
		},
	},
	{
		Name:                "liquity-v1",
		Title:               "Liquity v1",
		Markets:             "all troves",
		Date:                "2027-01-08",
		MinDeploymentHeight: 12_178_551,
		Contracts:           defineContracts("0xA39739EF8b0231DbFA0DcdA07d7e29faAbCf4bb2"),
		Events:              []EventLayout{defineEvent(Liquidation, "borrower", "TroveLiquidated(address indexed borrower, uint256, uint256, uint8)")},
	},
	{
		Name:                "crvusd",
		Title:               "crvUSD",
		Markets:             "the first nine controllers, and those of four earlier deployments",
		Date:                "2027-01-10",
		earlierListings:     []listing{{"2027-01-08", "the first six controllers", 6}, {"2027-01-09", "the first nine controllers", 9}},
		MinDeploymentHeight: 17_000_000,
		Exclusions:          []string{"Soft liquidations of crvUSD, and the later controllers of its factory"},
		Contracts: defineContracts(
			"0x8472A9A7632b173c8Cf3a86D3afec50c35548e76", // sfrxETH
			"0x100daa78fc509db39ef7d04de0c1abd299f4c6ce", // wstETH
			"0x4e59541306910ad6dc1dac0ac9dfb29bd9f15c67", // WBTC
			"0xa920de414ea4ab66b97da1bfe9e6eca7d4219635", // WETH
			"0xec0820efafc41d8943ee8de495fc9ba8495b15cf", // sfrxETH v2
			"0x1c91da0223c763d2e0173243eadaa0a2ea47e704", // tBTC
			"0x652aEa6B22310C89DCc506710CaD24d2Dba56B11", // weETH
			"0xf8C786b1064889fFd3c8A08B48D5e0c159F4cBe3", // cbBTC
			"0x8aca5A776a878Ea1F8967e70a23b8563008f58Ef", // LBTC
			"0x73b20D8111db999700Cc12a08B15fD013EbA7e0D", // deployment 1 of May 2023
			"0x00BF1E78eC8668680AD2C5e2ab7EAA28c0B713fD", // deployment 2
			"0x60C7dA1d9Bb55219897af4a19271BF80655ab2BF", // deployment 3
			"0xCdEdbd0AD036C046eDB19576ee65ea96b26075b1", // deployment 4
		),
		Events: []EventLayout{defineEvent(Liquidation, "user", "Liquidate(address indexed liquidator, address indexed user, uint256, uint256, uint256)")},
	},
}
